package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The former members of a group that may still process records: those that a reset has removed, and those of an earlier
 * coordinator. The next generation waits for them as for members, or two clients would work on one partition. Used on
 * the coordinator's loop.
 */
final class Predecessors {
  /** Twice the default heartbeat interval of the clients. */
  private static final long MAX_DISCOVERY_NANOS = Duration.ofSeconds(6).toNanos();
  /** The time within which a client that was told to join without its id does so. */
  private static final long REJOIN_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_COUNT = 1024;

  /** A client that is notified of its removal sends no more heartbeats, so its connection shows whether it runs. */
  private record Predecessor(Caller caller, boolean isNotified, long startNanos, long lastContactNanos) {}

  private final Map<String, Predecessor> predecessorsById = new HashMap<>();
  /** The members of earlier coordinators that have contacted this one. */
  private final Set<String> foundIds = new HashSet<>();
  private int foundGeneration;
  private long lastContactNanos;
  private boolean isDiscovering;
  private long sessionDeadlineNanos;
  private long discoveryDeadlineNanos;

  boolean isEmpty() {
    return predecessorsById.isEmpty() && foundIds.isEmpty();
  }

  boolean isDiscovering() {
    return isDiscovering;
  }

  /** Returns the highest generation that a member of an earlier coordinator has named, or 0. */
  int getFoundGeneration() {
    return foundGeneration;
  }

  void addMember(Member member, long nowNanos) {
    putPredecessor(member.id, new Predecessor(member.caller, member.isWaiting(), nowNanos, member.lastContactNanos));
  }

  /** Records that a client is told that its member id is unknown. */
  void recordNotification(String memberId, Caller caller, long nowNanos) {
    predecessorsById.computeIfPresent(memberId,
        (_, known) -> new Predecessor(caller, true, known.startNanos(), nowNanos));
  }

  /**
   * Returns whether the client may keep its id until it joins. It then keeps sending heartbeats, by which a further
   * coordinator finds it too.
   */
  boolean recordHeartbeat(String memberId, Caller caller, long nowNanos) {
    Predecessor known = predecessorsById.get(memberId);
    boolean keepsId = known != null && !known.isNotified() && foundIds.contains(memberId);
    predecessorsById.computeIfPresent(memberId,
        (_, found) -> new Predecessor(caller, !keepsId, found.startNanos(), nowNanos));
    return keepsId;
  }

  /** Records a member of an earlier coordinator. {@code generation} is negative if its request has none. */
  void addFoundMember(String memberId, int generation, Caller caller, long nowNanos) {
    if (foundIds.size() < MAX_COUNT && foundIds.add(memberId)) {
      putPredecessor(memberId, new Predecessor(caller, false, nowNanos, nowNanos));
    }
    foundGeneration = Math.max(foundGeneration, generation);
    lastContactNanos = nowNanos;
  }

  /** Records that a client joins or leaves, which it does between two batches. */
  void removeClient(String memberId, Caller caller, long nowNanos) {
    predecessorsById.remove(memberId);
    removeClients(caller::equals);
    lastContactNanos = nowNanos;
  }

  void removeClients(Predicate<Caller> condition) {
    predecessorsById.values().removeIf(predecessor -> condition.test(predecessor.caller()));
  }

  /** Makes the first generation wait for the members that the coordinator before {@code takeoverNanos} has had. */
  void startDiscovery(JoinRequest request, long takeoverNanos, long nowNanos) {
    isDiscovering = true;
    long sessionNanos = toNanos(request.sessionTimeoutMillis());
    sessionDeadlineNanos = takeoverNanos + sessionNanos;
    discoveryDeadlineNanos = nowNanos + Math.min(sessionNanos / 3, MAX_DISCOVERY_NANOS);
  }

  /** Forgets the clients that have stopped or timed out, and returns whether the next generation must still wait. */
  boolean delaysGeneration(long nowNanos, long sessionTimeoutNanos, long rebalanceTimeoutNanos) {
    predecessorsById.values().removeIf(predecessor -> nowNanos - predecessor.startNanos() > rebalanceTimeoutNanos
        || (predecessor.isNotified() ? predecessor.caller().getChannel().isClosed()
            : nowNanos - predecessor.lastContactNanos() > sessionTimeoutNanos));
    int memberCount = Generations.getMemberCount(foundGeneration);
    isDiscovering &= nowNanos - sessionDeadlineNanos < 0 && (memberCount == Generations.UNKNOWN_COUNT
        ? nowNanos - discoveryDeadlineNanos < 0
        : foundIds.size() < memberCount);
    boolean isDelayed = isDiscovering || !predecessorsById.isEmpty();
    if (!isDelayed && nowNanos - lastContactNanos > REJOIN_NANOS) {
      foundIds.clear();
    }
    return isDelayed;
  }

  void clear() {
    predecessorsById.clear();
    foundIds.clear();
    isDiscovering = false;
  }

  private void putPredecessor(String memberId, Predecessor predecessor) {
    if (predecessorsById.size() < MAX_COUNT) {
      predecessorsById.put(memberId, predecessor);
    }
  }

  private static long toNanos(int timeMillis) {
    return TimeUnit.MILLISECONDS.toNanos(timeMillis);
  }
}
