package io.tidemark.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Optional;

/** The clocks and the effects of a replica, other than its disk. No method blocks or calls back into the replica. */
public interface ReplicaHost {
  /** Returns a monotonic clock, which also runs while the replica sleeps. */
  long getNanoTime();

  /** Returns the wall clock, which may jump. */
  long getTimeMillis();

  /** Returns a seeded random number in {@code [0, bound)}. */
  long nextRandom(long bound);

  ByteBufAllocator getAllocator();

  ReplicationMemory getReplicationMemory();

  /** Sends a message, or drops it. Takes over one reference to each payload buffer. */
  void sendMessage(int nodeId, PeerMessage message, List<ByteBuf> payload);

  RelayMode getRelayMode();

  /** Asks for one call of {@code drain} after the events that are already queued, so that they share its work. */
  void requestDrain();

  /** Like {@link #requestDrain}, but the only method that any thread may call. */
  default void requestDrainFromAnyThread() {}

  /**
   * Runs a long computation outside the event loop; {@code task} must not touch the replica. Even if that throws or the
   * replica has closed, {@code onDone} then runs on the event loop, followed by a drain.
   */
  default void runInBackground(Runnable task, Runnable onDone) {
    task.run();
    onDone.run();
  }

  /** Returns whether many logs compete for the host, so that fewer messages are worth more than an earlier one. */
  boolean isCoalescing();

  /**
   * Returns whether this turn belongs to a tick, in which the host's leaders send together, or the host has no ticks.
   * If neither, the host drains at the next tick.
   */
  default boolean pollTick() {
    return true;
  }

  /** Returns the newest format that every node of the cluster is known to read. It never decreases. */
  default int getClusterFormat() {
    return FormatVersion.CURRENT;
  }

  /** Returns the newest format of this node's release. */
  default int getNodeFormat() {
    return FormatVersion.CURRENT;
  }

  /** Returns whether this replica has subscribers, or had any recently. */
  boolean hasReaders();

  /** Reports a disk read for a follower. {@code onResume} runs in a later task, once the next one may start. */
  void paceCatchUp(long readBytes, long readNanos, Runnable onResume);

  /** Returns whether the node has no room yet for committed records that end at {@code endBytePosition}. */
  default boolean mustDelayCatchUp(long endBytePosition) {
    return false;
  }

  /** Returns whether this replica holds every stored snapshot that its applied state retains. */
  boolean holdsRequiredSnapshots();

  FailureDetector getFailureDetector();

  CampaignPermit getCampaignPermit();

  /** Returns the rack of a node, if the node is known. */
  Optional<String> findRack(int nodeId);

  /** Reports an entry that has just become visible. */
  void onEntryApplied(Entry entry);

  /** Reports how long a flush took from its request to its completion. */
  default void recordFlush(long elapsedNanos) {}

  /** Ends this run in a later task, and starts another on the same files. */
  void restartReplica(String reason);

  /** Like {@link #restartReplica}, but the next run starts empty. */
  void discardReplica(String reason);

  /** Replaces {@link ConsensusConfig#initialMembership} for later runs. The next one stores it before it starts. */
  void setInitialMembership(Membership membership);

  /** Reports a rare event for the operator's log. */
  void reportEvent(ReplicaEvent event, String details);
}
