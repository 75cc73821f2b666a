package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A store whose writes and listings succeed only while it holds the marker object of {@code storeId}. An empty mount
 * point or another bucket behind the same URI lacks it.
 */
public record IdentifiedStore(ObjectStore store, long storeId) implements ObjectStore {
  /** Returns the ids of the markers in {@code store}. Logs that begin to use it at the same time may create several. */
  public static CompletableFuture<List<Long>> listIds(ObjectStore store) {
    return store.listNames(MARKER_DIRECTORY + "/", "", Integer.MAX_VALUE)
        .thenApply(names -> ArchiveKeys.parseNames(names).stream().map(ArchiveKeys.Name::first).toList());
  }

  /** Stores the marker of the positive {@code storeId}. */
  public static CompletableFuture<Void> createMarker(ObjectStore store, long storeId) {
    return store.putObject(formatMarkerKey(storeId), List.of(new byte[1]));
  }

  /** Fails unless the store holds the marker. */
  public CompletableFuture<Void> checkMarker() {
    String key = formatMarkerKey(storeId);
    return store.readObject(key, 0, 1).<Void>thenApply(_ -> null)
        .exceptionallyCompose(error -> CompletableFuture.failedFuture(
            ArchiveException.hasKind(error, ArchiveException.Kind.MISSING)
                ? new ArchiveException(ArchiveException.Kind.UNAVAILABLE, getUri(), key,
                    "this marker is missing, so the store was emptied or replaced, or is not mounted")
                : error));
  }

  /** Fails unless the store holds the marker and accepts a write. */
  public CompletableFuture<Void> checkWrite() {
    return putObject(MARKER_DIRECTORY + "/write-probe", List.of(new byte[1]));
  }

  @Override
  public String getUri() {
    return store.getUri();
  }

  /** The final read fails if the store was replaced for the duration of the write, and has returned since. */
  @Override
  public CompletableFuture<Void> putObject(String key, List<byte[]> parts) {
    return callBetweenChecks(() -> store.putObject(key, parts)).thenCompose(_ -> store.readObject(key, 0, 1))
        .thenAccept(_ -> {});
  }

  /** An object that another store lacks is unavailable, not missing. */
  @Override
  public CompletableFuture<byte[]> readObject(String key, int position, int maxBytes) {
    return store.readObject(key, position, maxBytes)
        .exceptionallyCompose(error -> ArchiveException.hasKind(error, ArchiveException.Kind.MISSING)
            ? callBetweenChecks(() -> store.readObject(key, position, maxBytes))
            : CompletableFuture.failedFuture(error));
  }

  @Override
  public CompletableFuture<List<String>> listNames(String directory, String afterName, int maxCount) {
    return callBetweenChecks(() -> store.listNames(directory, afterName, maxCount));
  }

  @Override
  public CompletableFuture<Void> deleteObject(String key) {
    return store.deleteObject(key);
  }

  private <T> CompletableFuture<T> callBetweenChecks(Supplier<CompletableFuture<T>> call) {
    return checkMarker().thenCompose(_ -> call.get()).thenCompose(result -> checkMarker().thenApply(_ -> result));
  }

  private static String formatMarkerKey(long storeId) {
    return MARKER_DIRECTORY + "/" + ArchiveKeys.formatName(storeId, 0);
  }
}
