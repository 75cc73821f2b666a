package io.tidemark.simulation.invariant;

import org.jspecify.annotations.Nullable;

/** A broken promise. It is an error, so that no handler in the production code takes it for its own exception. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  public InvariantViolation(String invariantName, String details, @Nullable Throwable cause) {
    super(invariantName + ": " + details, cause);
  }
}
