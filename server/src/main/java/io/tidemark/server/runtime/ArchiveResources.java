package io.tidemark.server.runtime;

import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.AsyncSemaphore;
import io.tidemark.archive.SliceCache;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.server.config.ArchiveConfig;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The stores of a node, and the memory that the archives of all its logs share. Thread-safe. */
public final class ArchiveResources {
  /** Includes deleted logs, whose stores a new log may use. */
  private static final int MAX_KNOWN_STORE_COUNT = 65_536;
  private static final long MAX_SHARE_BYTES = 64 << 20;
  private static final int HEAP_DIVISOR = 8;

  /** The node's copy of the grants and tokens, by log name and for all logs, and a number that changes with it. */
  public record GrantSource(LongSupplier getVersion, Function<String, ArchivedAccess> describeAccess,
      Supplier<ArchivedAccess> describeSiteAccess, AccessUploadClaims uploadClaims) {}

  /** The store that a replica of this node has archived to. */
  public record KnownStore(String uri, long storeId) {}

  private final ArchiveConfig config;
  private final Function<String, ObjectStore> stores;
  private final SliceCache cache;
  private final long rootShareBytes;
  private final Map<String, AsyncSemaphore> uploadLimitsByRoot = new ConcurrentHashMap<>();
  private final Map<String, AsyncSemaphore> readLimitsByRoot = new ConcurrentHashMap<>();
  private final NavigableMap<Long, KnownStore> knownStoresByLogId = new ConcurrentSkipListMap<>();
  private volatile LongSupplier hostIdSource = () -> 0;
  private volatile GrantSource grantSource =
      new GrantSource(() -> 0, _ -> ArchivedAccess.EMPTY, () -> ArchivedAccess.EMPTY, new AccessUploadClaims());

  public ArchiveResources(ArchiveConfig config, NodeEnvironment environment) {
    this.config = config;
    stores = environment.objectStores();
    long shareBytes = Math.min(MAX_SHARE_BYTES, environment.limits().heapBytes() / HEAP_DIVISOR);
    // Each root has its own part, because the requests to a store that hangs keep their memory.
    rootShareBytes = shareBytes / Math.max(1, config.roots().stream().map(config::findRoot).distinct().count());
    cache = new SliceCache(shareBytes,
        uri -> readLimitsByRoot.computeIfAbsent(config.findRoot(uri), _ -> new AsyncSemaphore(rootShareBytes / 2)));
  }

  /** Throws {@link IllegalArgumentException} if {@code uri} is not under this node's {@code archive-roots}. */
  public ObjectStore openStore(String uri) {
    config.checkUri(uri);
    return stores.apply(uri);
  }

  /** Records the store to which a replica of this node has archived. {@code storeId} is 0 if it has none. */
  public void setStoreId(long logId, String uri, long storeId) {
    knownStoresByLogId.compute(logId, (_, _) -> storeId == 0 ? null : new KnownStore(uri, storeId));
    if (knownStoresByLogId.size() > MAX_KNOWN_STORE_COUNT) {
      knownStoresByLogId.pollFirstEntry();
    }
  }

  /** Returns the id of the store that the oldest log on this node with {@code uri} uses. */
  public OptionalLong findStoreId(String uri) {
    return knownStoresByLogId.values().stream().filter(known -> known.uri().equals(uri)).mapToLong(KnownStore::storeId)
        .findFirst();
  }

  public List<KnownStore> listKnownStores() {
    return knownStoresByLogId.values().stream().distinct().toList();
  }

  /** Returns the id of this node's host, which no copy of its data directory has. */
  public long getHostId() {
    return hostIdSource.getAsLong();
  }

  public void setHostIdSource(LongSupplier source) {
    hostIdSource = source;
  }

  public SliceCache getCache() {
    return cache;
  }

  /** Returns the limit on the bytes of the uploads in progress under the root of {@code uri}. */
  public AsyncSemaphore getUploadMemory(String uri) {
    return uploadLimitsByRoot.computeIfAbsent(config.findRoot(uri), _ -> new AsyncSemaphore(rootShareBytes));
  }

  public GrantSource getGrantSource() {
    return grantSource;
  }

  public void setGrantSource(GrantSource source) {
    grantSource = source;
  }
}
