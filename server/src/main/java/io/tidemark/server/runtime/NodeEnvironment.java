package io.tidemark.server.runtime;

import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.marker.PersistentMarkerStore;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * Everything through which a node reaches the outside. The simulator supplies its own.
 *
 * @param durabilityMarkerStores opens the durability marker of a log, by log id
 * @param random used only during {@code Node.start}, to seed other generators
 * @param onFatalError stops the process; called after a failed flush or a violated invariant
 * @param onReplicaError is told of any other exception in a replica, which then restarts; tests make it fatal
 * @param objectStores opens the store of an archive, by URI
 * @param asyncWriters returns an event loop's writer for {@code async-writes}, if any; called on that loop
 * @param computeExecutor runs filters and long computations, which must wait for no event loop or disk
 * @param formatVersion the newest format that the node announces; the simulator lowers it to imitate an older release
 */
public record NodeEnvironment(Network network, StorageContext storage,
    LongFunction<DurabilityMarkerStore> durabilityMarkerStores,
    RandomGenerator random, Consumer<Throwable> onFatalError, Consumer<ReplicaEvent> onReplicaEvent,
    WarmUpControl warmUp, Executor computeExecutor, int formatVersion, ResourceLimits limits,
    PersistentMarkerStore markerStore, Function<String, ObjectStore> objectStores,
    Function<EventLoop, Optional<AsyncWriter>> asyncWriters, Consumer<? super RuntimeException> onReplicaError) {
  /** Leaves most processors to the event loops. Its threads start on demand. */
  public static final Executor COMPUTE_POOL =
      Executors.newFixedThreadPool(Math.max(2, Runtime.getRuntime().availableProcessors() / 4),
          Thread.ofPlatform().name("tidemark-compute").daemon().factory());

  /** For a node that hosts no log with an archive. */
  public static final Function<String, ObjectStore> NO_OBJECT_STORES = uri -> {
    throw new IllegalArgumentException("this node has no object store for " + uri);
  };

  /** Creates an environment in which replica events are only logged, without a warm-up or a marker. */
  public NodeEnvironment(Network network, StorageContext storage,
      LongFunction<DurabilityMarkerStore> durabilityMarkerStores,
      RandomGenerator random, Consumer<Throwable> onFatalError) {
    this(network, storage, durabilityMarkerStores, random, onFatalError, _ -> {}, WarmUpControl.NONE, COMPUTE_POOL,
        FormatVersion.CURRENT, ResourceLimits.UNLIMITED, PersistentMarkerStore.NONE, NO_OBJECT_STORES,
        _ -> Optional.empty(), onFatalError);
  }
}
