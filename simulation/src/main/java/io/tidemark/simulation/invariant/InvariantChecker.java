package io.tidemark.simulation.invariant;

import io.tidemark.core.log.Entry;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.network.Envelope;
import io.tidemark.simulation.runtime.Scheduler;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shows the invariants every frame and every change of a replica. Frames are examined after the task that sent them,
 * so that a violation is never thrown through production code, and an answer is judged by the state that produced it.
 */
public final class InvariantChecker {
  private record ReplicaId(int nodeId, long logId) {}

  private record RequestId(long connectionId, long requestId) {}

  private final Scheduler scheduler;
  private final SessionsAreExactlyOnce sessions = new SessionsAreExactlyOnce();
  private final List<Invariant> invariants;
  private final SingleHistory history;
  private final Map<Long, CommittedLog> logs = new TreeMap<>();
  private final Map<ReplicaId, ReplicaView> views = new HashMap<>();
  private final Map<RequestId, SentRequest> requests = new HashMap<>();
  private final List<Envelope> uncheckedFrames = new ArrayList<>();

  public InvariantChecker(Scheduler scheduler, List<? extends NodeDisk> disks, Coverage coverage,
      SimulatedObjectStore objectStore) {
    this.scheduler = scheduler;
    invariants = List.of(new OneLeaderPerTerm(), new OrderedWatermarks(disks), new CommitIsDurable(disks),
        new MembershipIsSafe(disks), new RecoveryKeepsDurable(disks), new IntactDiskIsNotRolledBack(disks),
        new AcknowledgedIsCommitted(), new ConditionsHold(), new ReadsAreCommitted(), new ReadsAreCurrent(), sessions,
        new FloorIsSafe(), new ArchiveIsComplete(objectStore),
        new BelowFloorNamesSnapshot(), new DecisionsAreRecorded(), new EvictionsAreJustified(), new NoInternalErrors(),
        new SuspensionsAreEnforced(), new CoverageRecorder(coverage));
    history = new SingleHistory(invariants);
  }

  public SessionsAreExactlyOnce getSessions() {
    return sessions;
  }

  public CommittedLog getLog(long logId) {
    return logs.computeIfAbsent(logId, CommittedLog::new);
  }

  /** Returns the logs that any frame has named, by ascending id. */
  public Collection<CommittedLog> getLogs() {
    return logs.values();
  }

  public void recordFrame(Envelope envelope) {
    switch (envelope.message()) {
      case PeerMessage.Consensus consensus -> {
        getLog(consensus.logId());
        if (envelope.payload().isReadable()) {
          uncheckedFrames.add(envelope);
        }
      }
      case PeerMessage.Relay relay -> recordFrame(new Envelope(envelope.senderId(), envelope.receiverId(),
          envelope.connectionId(), envelope.requestId(), relay.message(), envelope.payload()));
      case LogRequest request -> {
        CommittedLog log = getLog(request.logId());
        requests.put(new RequestId(envelope.connectionId(), envelope.requestId()),
            new SentRequest(request, envelope.payload(), log.getCommitOffset(), log.getRetention().floorOffset()));
      }
      case Response _ -> uncheckedFrames.add(envelope);
      default -> {
        // No invariant concerns the other messages.
      }
    }
  }

  /** Checks a node after one of its tasks. {@code findReplica} returns its running replica of a log, or null. */
  public void checkNode(int nodeId, LongFunction<@Nullable Replica> findReplica) {
    for (Envelope frame : uncheckedFrames) {
      if (frame.message() instanceof PeerMessage.Consensus consensus) {
        for (Entry entry : Entry.readAll(frame.payload())) {
          history.onEntrySent(getLog(consensus.logId()), entry);
        }
      }
    }
    for (CommittedLog log : logs.values()) {
      Replica replica = findReplica.apply(log.getLogId());
      if (replica != null) {
        checkReplica(log, ReplicaView.capture(nodeId, replica));
      }
    }
    for (Envelope frame : uncheckedFrames) {
      SentRequest request = requests.get(new RequestId(frame.connectionId(), frame.requestId()));
      if (request != null && frame.message() instanceof Response response) {
        CommittedLog log = getLog(request.message().logId());
        invariants.forEach(invariant -> invariant.onResponse(log, request, response, frame.payload()));
      }
    }
    uncheckedFrames.clear();
  }

  private void checkReplica(CommittedLog log, ReplicaView current) {
    ReplicaView last = views.put(new ReplicaId(current.nodeId(), log.getLogId()), current);
    if (!current.equals(last)) {
      ReplicaView previous = last != null && last.replica() == current.replica() ? last : null;
      if (current.leader()) {
        log.addLeaderTail(current.tail().position(), scheduler.getNowNanos());
      }
      history.onReplicaChanged(log, previous, current);
      invariants.forEach(invariant -> invariant.onReplicaChanged(log, previous, current));
    }
  }
}
