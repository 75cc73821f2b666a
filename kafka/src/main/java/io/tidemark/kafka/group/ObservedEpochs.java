package io.tidemark.kafka.group;

import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * The consumer epochs under which one connection last read or committed checkpoints. They fence a client outside a
 * group's membership, whose commits carry no generation. Thread-safe.
 */
public final class ObservedEpochs {
  /** Beyond this count, the entry that was recorded longest ago is dropped. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record Key(String logName, String groupId) {}

  /** {@code maxOffset} is the highest offset that the connection may commit. */
  private record Observation(long logId, OptionalLong epoch, long maxOffset) {}

  private final SequencedMap<Key, Observation> observations = new LinkedHashMap<>();
  private final SequencedSet<String> describedGroupIds = new LinkedHashSet<>();
  private volatile boolean hasDescribedGroups;

  /** Records that the client has described groups, which tools do and consumers do not. */
  void markAsTool() {
    hasDescribedGroups = true;
  }

  /** Returns whether the client acts for an operator, and reads no records at the offsets that it reads or commits. */
  boolean isTool(Request request) {
    return hasDescribedGroups || request.hasAdminClientId();
  }

  /** Records that the client has described a group, and was not told that it does not exist. */
  synchronized void recordDescription(String groupId) {
    describedGroupIds.addLast(groupId);
    if (describedGroupIds.size() > MAX_ENTRY_COUNT) {
      describedGroupIds.removeFirst();
    }
  }

  /** Unlike {@link #isTool}, excludes a client that looks for its new group before it starts to read. */
  synchronized boolean isObserver(Request request, String groupId) {
    return describedGroupIds.contains(groupId) || request.hasAdminClientId();
  }

  /** Records the epoch of a client that has read the checkpoint, or has committed. */
  synchronized void recordEpoch(Response.LogLocation log, String groupId, long epoch) {
    putObservation(log, groupId, new Observation(log.logId(), OptionalLong.of(epoch), Long.MAX_VALUE));
  }

  /** Makes the next commit count as the first of its connection. */
  synchronized void forgetEpoch(Response.LogLocation log, String groupId) {
    putObservation(log, groupId, new Observation(log.logId(), OptionalLong.empty(), Long.MAX_VALUE));
  }

  /** Records that {@code offset} was beyond the end. If that was the first commit, the client read another history. */
  synchronized void recordOffsetBeyondEnd(Response.LogLocation log, String groupId, long offset) {
    if (!hasEpoch(log, groupId)) {
      putObservation(log, groupId, new Observation(log.logId(), OptionalLong.empty(), offset - 1));
    }
  }

  synchronized boolean hasEpoch(Response.LogLocation log, String groupId) {
    return findEpoch(log, groupId).isPresent();
  }

  /** Returns whether the consumer was moved or opened since the connection observed it. */
  synchronized boolean isStale(Response.LogLocation log, String groupId, ConsumerResponse.StartPoint start) {
    // A commit on another partition registers the group at the offset that this connection was told.
    boolean isAtRegistration = log.partitionCount() > 1 && start.kafkaMetadata().isPresent()
        && start.consumer().filter(consumer -> consumer.checkpointOffset() == start.firstOffset()).isPresent();
    // So does the reader's first commit on another connection, which aiokafka leaves for this one with the coordinator.
    return findEpoch(log, groupId).stream()
        .filter(epoch -> epoch >= 0 || !isAtRegistration && !start.epochUse().isFirst())
        .anyMatch(epoch -> epoch != ConsumerLease.getEpoch(start) && epoch != start.epochUse().previousEpoch());
  }

  /**
   * Returns whether {@code offset} was beyond the end, or the connection has used a deleted log whose successor starts
   * at offset 0. By default a successor reuses no offset, so its floor refuses those of the deleted log.
   */
  synchronized boolean mayBeDiscarded(Response.LogLocation log, String groupId, long offset) {
    Observation observation = observations.get(new Key(log.name(), groupId));
    return observation != null
        && (observation.logId() == log.logId() ? offset > observation.maxOffset() : log.firstOffset() == 0);
  }

  private OptionalLong findEpoch(Response.LogLocation log, String groupId) {
    Observation observation = observations.get(new Key(log.name(), groupId));
    return observation == null || observation.logId() != log.logId() ? OptionalLong.empty() : observation.epoch();
  }

  private void putObservation(Response.LogLocation log, String groupId, Observation observation) {
    observations.putLast(new Key(log.name(), groupId), observation);
    if (observations.size() > MAX_ENTRY_COUNT) {
      observations.pollFirstEntry();
    }
  }
}
