package io.tidemark.server.runtime;

/** What the process of a node may allocate. */
public record ResourceLimits(long heapBytes, long directBytes, long descriptorCount) {
  /** For a node whose limits are not those of its JVM, as in the simulator. */
  public static final ResourceLimits UNLIMITED = new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
}
