package io.tidemark.core;

/** Checks that stay enabled in production. A violation stops the replica. */
public final class Invariants {
  private Invariants() {}

  /** Throws {@link IllegalStateException} unless {@code condition} holds. */
  public static void checkInvariant(boolean condition, String format, Object first, Object second) {
    if (!condition) {
      throw new IllegalStateException("invariant violated: " + format.formatted(first, second));
    }
  }
}
