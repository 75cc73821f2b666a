package io.tidemark.faulttests.run;

/** What a soak samples. A tolerance is the growth that pools, caches and the timing of a sample can explain. */
enum Resource {
  /** The live objects after a full collection. */
  HEAP_BYTES(2L << 20),
  /** Pools of direct buffers grow by chunks of 4 MiB. */
  DIRECT_BYTES(16L << 20), RESIDENT_BYTES(32L << 20), DESCRIPTORS(16),
  /** The archive's pool starts and ends threads on demand. */
  THREADS(16), DISK_BYTES(16L << 20);

  final long tolerance;

  Resource(long tolerance) {
    this.tolerance = tolerance;
  }
}
