package io.tidemark.bench.load;

import java.util.Locale;

/** Which clients of the workload a process takes a share of. */
public enum Role {
  BOTH, PRODUCER, READER, NONE;

  boolean hasProducers() {
    return this == BOTH || this == PRODUCER;
  }

  boolean hasReaders() {
    return this == BOTH || this == READER;
  }

  /** Returns the value of {@code --role}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
