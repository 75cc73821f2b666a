package io.tidemark.archive;

import io.netty.buffer.Unpooled;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.model.ObjectSlice;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The verified slices that a process has read most recently, and the limit on its reads in progress. Thread-safe. */
public final class SliceCache {
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private record Key(String storeUri, ObjectSlice slice) {
    long getWeight() {
      return (long) slice.sizeBytes() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final long capacityBytes;
  private final Function<String, AsyncSemaphore> loadLimits;
  private final Map<Key, CompletableFuture<byte[]>> entries = new LinkedHashMap<>(16, 0.75f, true);

  /** The entries that were read ahead and not used yet. */
  private final Set<Key> prefetchedKeys = new HashSet<>();
  private long usedBytes;
  private long prefetchedBytes;

  /** Reads in progress take up to half of {@code capacityBytes} more. */
  public SliceCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    AsyncSemaphore limit = new AsyncSemaphore(capacityBytes / 2);
    loadLimits = _ -> limit;
  }

  /** {@code loadLimits} returns, by a store's URI, the limit on the bytes of its reads in progress. */
  public SliceCache(long capacityBytes, Function<String, AsyncSemaphore> loadLimits) {
    this.capacityBytes = capacityBytes;
    this.loadLimits = loadLimits;
  }

  /** Reads and verifies a slice without the cache. */
  public static CompletableFuture<byte[]> loadSlice(ObjectStore store, ObjectSlice slice) {
    return store.readObject(slice.key(), slice.position(), slice.sizeBytes()).thenApply(bytes -> {
      if (!describeSlice(slice.key(), slice.position(), bytes).equals(slice)) {
        throw new ArchiveException(ArchiveException.Kind.DAMAGED, store.getUri(), slice.key(),
            "the checksum of " + slice.sizeBytes() + " bytes at position " + slice.position() + " does not match");
      }
      return bytes;
    });
  }

  static ObjectSlice describeSlice(String key, int position, byte[] bytes) {
    return new ObjectSlice(key, position, bytes.length,
        Checksums.computeCrc(Unpooled.wrappedBuffer(bytes), 0, bytes.length));
  }

  /** Returns bytes that the caller must not change. Concurrent calls for one slice share a read. */
  CompletableFuture<byte[]> readSlice(ObjectStore store, ObjectSlice slice) {
    return findOrLoad(store, slice, false);
  }

  /** Starts to read a slice, unless so many readers are ahead that it could be evicted before its use. */
  void prefetchSlice(ObjectStore store, ObjectSlice slice) {
    findOrLoad(store, slice, true);
  }

  private CompletableFuture<byte[]> findOrLoad(ObjectStore store, ObjectSlice slice, boolean isPrefetch) {
    Key key = new Key(store.getUri(), slice);
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    synchronized (this) {
      if (!isPrefetch) {
        clearPrefetch(key);
      }
      CompletableFuture<byte[]> cached = entries.get(key);
      if (cached != null || isPrefetch && prefetchedBytes + key.getWeight() > capacityBytes / 2) {
        return Objects.requireNonNullElse(cached, result);
      }
      addEntry(key, result, isPrefetch);
    }
    loadLimits.apply(store.getUri()).runTask(key.getWeight(), () -> loadSlice(store, slice))
        .whenComplete((bytes, error) -> {
          if (error == null) {
            result.complete(bytes);
          } else {
            removeEntry(key, result);
            result.completeExceptionally(error);
          }
        });
    return result;
  }

  private synchronized void addEntry(Key key, CompletableFuture<byte[]> result, boolean isPrefetch) {
    Iterator<Key> oldest = entries.keySet().iterator();
    while (usedBytes + key.getWeight() > capacityBytes && oldest.hasNext()) {
      Key evicted = oldest.next();
      oldest.remove();
      usedBytes -= evicted.getWeight();
      clearPrefetch(evicted);
    }
    entries.put(key, result);
    usedBytes += key.getWeight();
    if (isPrefetch) {
      prefetchedKeys.add(key);
      prefetchedBytes += key.getWeight();
    }
  }

  private synchronized void removeEntry(Key key, CompletableFuture<byte[]> result) {
    if (entries.remove(key, result)) {
      usedBytes -= key.getWeight();
      clearPrefetch(key);
    }
  }

  private synchronized void clearPrefetch(Key key) {
    if (prefetchedKeys.remove(key)) {
      prefetchedBytes -= key.getWeight();
    }
  }
}
