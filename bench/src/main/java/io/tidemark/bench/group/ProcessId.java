package io.tidemark.bench.group;

/** Identifies process {@code index} of the {@code count} processes that meet in the log {@code logName}. */
public record ProcessId(String logName, int index, int count) {
  private static final int MAX_COUNT = 1_000;

  public ProcessId {
    if (count < 1 || count > MAX_COUNT) {
      throw new IllegalArgumentException("--count " + count + " is outside [1, " + MAX_COUNT + "]");
    }
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "--index " + index + " is outside [0, " + (count - 1) + "], the range for --count " + count);
    }
  }
}
