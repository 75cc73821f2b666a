package io.tidemark.archive.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Immutable objects under one URI. Thread-safe, and no method blocks or throws. A future completes on any thread, and
 * fails with {@link ArchiveException}. A write that has failed may still take effect at any later time.
 */
public interface ObjectStore {
  /** Holds the objects that identify the store. No log can have this name. */
  String MARKER_DIRECTORY = "@stores";

  /** Returns the URI to which keys are relative. */
  String getUri();

  /** Atomically and durably stores the concatenation of {@code parts}, which the caller must not change. */
  CompletableFuture<Void> putObject(String key, List<byte[]> parts);

  /** Reads {@code maxBytes} from {@code position}, or fewer only where the object ends. */
  CompletableFuture<byte[]> readObject(String key, int position, int maxBytes);

  /**
   * Returns, in ascending order, the names of up to {@code maxCount} objects and directories within {@code directory},
   * which is empty or ends with a slash. Fewer names mean that there are no more.
   *
   * @param afterName only higher names are returned; empty for a directory that has subdirectories
   */
  CompletableFuture<List<String>> listNames(String directory, String afterName, int maxCount);

  /** Deletes an object, if it exists. */
  CompletableFuture<Void> deleteObject(String key);
}
