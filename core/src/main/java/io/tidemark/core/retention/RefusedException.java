package io.tidemark.core.retention;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import java.util.function.Supplier;

/** Ends a command before it has changed anything. */
final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Failure failure;

  RefusedException(Failure failure) {
    super(failure.message(), null, false, false);
    this.failure = failure;
  }

  RefusedException(ErrorCode code, String message) {
    this(Failure.of(code, message));
  }

  Failure getFailure() {
    return failure;
  }

  /** Runs a function that validates user input, and turns its {@link IllegalArgumentException} into a refusal. */
  static <T> T validateInput(Supplier<T> validation) {
    try {
      return validation.get();
    } catch (IllegalArgumentException e) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
  }

  static String validateName(String role, String name) {
    return validateInput(() -> Names.requireValidName(role, name));
  }

  static String validateText(String role, String text) {
    return validateInput(() -> Names.requireValidText(role, text));
  }
}
