package io.tidemark.archive.store;

import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A failed operation on an archive. Its message names the object, and holds no credentials. */
public final class ArchiveException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What a caller can do about the failure. */
  public enum Kind {
    /** A retry may succeed. */
    UNAVAILABLE,
    MISSING,
    DAMAGED
  }

  private final Kind kind;

  /** {@code detail} may be empty. */
  public ArchiveException(Kind kind, String storeUri, String key, String detail) {
    super("archive object " + storeUri + "/" + key + " is " + kind.name().toLowerCase(Locale.ROOT)
        + (detail.isEmpty() ? "" : ": " + detail));
    this.kind = kind;
  }

  /** Returns this failure if it concerns one object. One of the whole store is thrown. */
  public ArchiveException requireDamage() {
    if (kind == Kind.UNAVAILABLE) {
      throw this;
    }
    return this;
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the exception that failed a future. */
  public static Throwable unwrapCause(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
  }

  /** Turns the failure for a missing object into an empty result. */
  public static <T> CompletableFuture<Optional<T>> recoverMissing(CompletableFuture<T> read) {
    return read.thenApply(Optional::of).exceptionallyCompose(error -> hasKind(error, Kind.MISSING)
        ? CompletableFuture.completedFuture(Optional.empty())
        : CompletableFuture.failedFuture(error));
  }

  /** Turns the failure for a missing or damaged object into an empty result. */
  public static <T> CompletableFuture<Optional<T>> recoverDamage(CompletableFuture<T> read) {
    return recoverMissing(read).exceptionallyCompose(error -> hasKind(error, Kind.DAMAGED)
        ? CompletableFuture.completedFuture(Optional.empty())
        : CompletableFuture.failedFuture(error));
  }

  /** Returns whether a future failed for the reason {@code expectedKind}. */
  public static boolean hasKind(Throwable error, Kind expectedKind) {
    return unwrapCause(error) instanceof ArchiveException failure && failure.kind == expectedKind;
  }
}
