package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The members that were removed from each group without leaving it. If such a client joins in the background, its
 * application may still hold records of the earlier membership, and commit them under the new generation. Used on the
 * coordinator's loop.
 */
final class LostMembers {
  /** Beyond this count, the group that was used longest ago is dropped, and then counts as unknown. */
  private static final int MAX_GROUP_COUNT = 16_384;

  private static final class Clients {
    final Map<Caller, Member> membersByConnection = new HashMap<>();
    /** Until then, a lost client may join on a new connection. Later it has exceeded its maximum poll interval. */
    long reconnectDeadlineNanos;

    Clients(long nowNanos) {
      reconnectDeadlineNanos = nowNanos;
    }

    void extendDeadline(Member member, long lossNanos) {
      long deadlineNanos = lossNanos + TimeUnit.MILLISECONDS.toNanos(member.getMaxPollIntervalMillis());
      if (deadlineNanos - reconnectDeadlineNanos > 0) {
        reconnectDeadlineNanos = deadlineNanos;
      }
    }

    void removeClosedConnections(long nowNanos) {
      membersByConnection.values().removeIf(member -> {
        boolean isClosed = member.caller.getChannel().isClosed();
        if (isClosed) {
          extendDeadline(member, nowNanos);
        }
        return isClosed;
      });
    }
  }

  private final SequencedMap<String, Clients> clientsByGroupId = new LinkedHashMap<>();
  private final LongSupplier nanoClock;
  private boolean hasEarlierCoordinator;
  private long takeoverNanos;
  private long metadataTerm;

  LostMembers(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Notices a change of the metadata log's leader. */
  void recordTerm(long term) {
    if (term > Math.max(metadataTerm, 1)) {
      metadataTerm = term;
      recordTakeover(nanoClock.getAsLong());
    }
  }

  private void recordTakeover(long nowNanos) {
    hasEarlierCoordinator = true;
    takeoverNanos = nowNanos;
  }

  /** Records that a group is being registered, so that no earlier coordinator has had members of it. */
  void addNewGroup(String groupId) {
    if (!clientsByGroupId.containsKey(groupId)) {
      putClients(groupId, new Clients(nanoClock.getAsLong()));
    }
  }

  /** Decides whether the client of a new {@code member} may be that of a lost one. */
  void recordJoin(Member member) {
    long nowNanos = nanoClock.getAsLong();
    Clients clients = getClients(member, nowNanos);
    clients.removeClosedConnections(nowNanos);
    Member predecessor = clients.membersByConnection.remove(member.caller);
    if (predecessor != null) {
      member.replayEvidence.inheritFrom(predecessor.replayEvidence);
    }
    member.mayHoldOldRecords = member.joinsInBackground() && (predecessor != null
        || !clients.membersByConnection.isEmpty() || clients.reconnectDeadlineNanos - nowNanos > 0);
    member.isFormerMember = member.mayHoldOldRecords && predecessor != null;
  }

  void recordRemoval(Member member) {
    if (member.joinsInBackground()) {
      getClients(member, nanoClock.getAsLong()).membersByConnection.put(member.caller, member);
    }
  }

  /** A client that has left joins again only when its application polls, or subscribes again. */
  void recordLeave(String groupId, Caller caller) {
    Clients clients = clientsByGroupId.get(groupId);
    if (clients != null) {
      clients.membersByConnection.remove(caller);
    }
  }

  void removeClosedConnections() {
    long nowNanos = nanoClock.getAsLong();
    clientsByGroupId.values().forEach(clients -> clients.removeClosedConnections(nowNanos));
  }

  void clear() {
    clientsByGroupId.clear();
  }

  /** A group that is unknown here may have lost its members with an earlier coordinator. */
  private Clients getClients(Member member, long nowNanos) {
    Clients clients = clientsByGroupId.get(member.request.groupId());
    if (clients == null) {
      clients = new Clients(nowNanos);
      if (hasEarlierCoordinator) {
        clients.extendDeadline(member, takeoverNanos);
      }
    }
    putClients(member.request.groupId(), clients);
    return clients;
  }

  private void putClients(String groupId, Clients clients) {
    clientsByGroupId.putLast(groupId, clients);
    if (clientsByGroupId.size() > MAX_GROUP_COUNT) {
      clientsByGroupId.pollFirstEntry();
      recordTakeover(nanoClock.getAsLong());
    }
  }
}
