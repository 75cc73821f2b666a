package io.tidemark.core.replica;

import io.tidemark.core.condition.ConditionChecker;
import io.tidemark.core.consensus.ConsensusConfig;
import io.tidemark.core.consensus.FollowerStatus;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogStorage;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.core.retention.LogExtent;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.core.session.ProducerWindow;
import io.tidemark.core.state.LeaderEpochIndex;
import io.tidemark.core.state.LogState;
import io.tidemark.core.state.LogTimes;
import io.tidemark.core.state.Proposal;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a log. Not thread-safe: one event loop owns it, and calls {@link #drain} when the host is asked to.
 */
public final class Replica {
  private final ConsensusConfig config;
  private final LogDescriptor descriptor;
  private final ReplicaHost host;
  private final LogStorage storage;
  private final LogState state;
  private final RaftReplica raft;
  private final StateMemory stateMemory;

  private @Nullable Sequencer sequencer;
  private long announcedSegmentBytes;
  private String diskProblem = "";
  private String blobProblem = "";
  /** The target of the transfer that ended this replica's last leadership, or 0, and the term in which that ended. */
  private int successorId;
  private long successorTerm;

  /** Starts a replica. {@code founding} is true only in the run for which the log was created. */
  public Replica(ConsensusConfig config, LogDescriptor descriptor, ReplicaHost host, LogStorage storage,
      RecoveredLog recovered, DurabilityMarkerStore durabilityMarkerStore, boolean founding) {
    this.config = config;
    this.descriptor = descriptor;
    this.host = host;
    this.storage = storage;
    state = new LogState(descriptor, this::onEntryApplied);
    raft = new RaftReplica(config, host, storage, recovered, durabilityMarkerStore, state, founding);
    stateMemory = new StateMemory(descriptor.logId(), state, host.getReplicationMemory().getStateBudget(),
        host::requestDrainFromAnyThread);
  }

  public RaftReplica getRaft() {
    return raft;
  }

  /** Returns the wall clock by which this replica would date an entry. */
  public long getTimeMillis() {
    return host.getTimeMillis();
  }

  /** Returns the format that the log has at the latest before its next command. */
  public int getClusterFormat() {
    return host.getClusterFormat();
  }

  public long getNonce() {
    return config.nonce();
  }

  /** Returns the applied retention state. Installing a checkpoint replaces the object, so do not keep it. */
  public RetentionState getRetention() {
    return state.getRetention();
  }

  /** Returns the history of the applied records. Installing a checkpoint replaces the object, so do not keep it. */
  public LeaderEpochIndex getHistory() {
    return state.getHistory();
  }

  /** Returns the version of the applied state. */
  public LogVersion getVersion() {
    return state.getVersion(raft.getWatermarks().getVisible().getOffset());
  }

  /** Answers {@link Query.FindStart} from the applied state. */
  public Response findStart(String consumerName, LogExtent extent) {
    return state.findStart(consumerName, extent);
  }

  /** Returns one page of the applied named sessions. */
  public SessionResponse.SessionList listSessions(String afterName) {
    return new SessionResponse.SessionList(state.getSessions().listSessions(afterName, state.getArchivedOffset()));
  }

  /** Returns the applied state for lookups by time; empty before format 3. Do not keep it either. */
  public Optional<LogTimes> getTimes() {
    return state.getTimes();
  }

  /** Returns whether the command with this token has been applied, so that proposing it gives its first answer. */
  public boolean remembersToken(long token) {
    return state.remembersToken(token);
  }

  /** Returns the applied batches of a Kafka producer. */
  public ProducerWindow describeProducer(long producerId) {
    return state.getSessions().describeProducer(producerId);
  }

  /** Queues a proposal, or refuses it if this replica does not lead. */
  public void propose(Proposal proposal) {
    Sequencer current = updateSequencer();
    if (current == null) {
      Sequencer.refuse(proposal, createNotLeaderFailure());
    } else {
      current.addProposal(proposal);
      // Otherwise the commit of the uncommitted round, or the next tick, causes the turn.
      if (!host.isCoalescing() || current.isRoundDue(true)) {
        host.requestDrain();
      }
    }
  }

  /** Answers the request, or refuses it if this replica does not lead. */
  public void claimProducer(LogRequest.ClaimProducer request, Consumer<Response> onResponse) {
    Sequencer current = updateSequencer();
    long producerId = request.producerId();
    if (current == null) {
      onResponse.accept(createNotLeaderFailure());
    } else if (request.claimId() == 0) {
      long claimId = current.getClaims().issueClaim(producerId, host.getNanoTime());
      onResponse.accept(new SessionResponse.ProducerClaimed(claimId));
    } else {
      // A deposed leader would confirm a claim that its successor has replaced.
      var claim = new LogRequest.ProducerClaim(request.claimId(), Long.MAX_VALUE);
      raft.addReadBarrier(hasPassed -> {
        if (!hasPassed || !current.getLeader().equals(raft.getLeader())) {
          onResponse.accept(createNotLeaderFailure());
          return;
        }
        current.respondAfterEarlierEntries(Response.DONE, response -> onResponse.accept(response instanceof Failure
            ? response
            : current.getClaims().checkClaim(producerId, claim, host.getNanoTime()).isPresent()
                ? new SessionResponse.ProducerClaimed(0) : describeProducer(producerId).toResponse()));
      });
    }
  }

  /** Passes the request to the leader role, or refuses it if this replica does not lead. */
  public Response changeMembership(ReplicaRequest.ChangeMembership request) {
    Leader leader = raft.getLeader();
    return leader == null ? createNotLeaderFailure() : leader.getMembershipChange().handleRequest(request);
  }

  /** Does the work that events and time have made due. */
  public void drain() {
    raft.drain(() -> {
      stateMemory.updateUsage(raft.getWatermarks().getVisible().getIndex(), host.getNanoTime());
      Sequencer current = updateSequencer();
      if (current != null) {
        current.appendQueuedProposals(host.isCoalescing(), host.getClusterFormat());
      }
    });
    long segmentBytes = getRetention().chooseSegmentBytes(raft.getSegments());
    if (announcedSegmentBytes != segmentBytes) {
      announcedSegmentBytes = segmentBytes;
      storage.setSegmentBytes(announcedSegmentBytes);
    }
  }

  /** Returns whether a leader waits for a commit, or another replica for its own flush. */
  public boolean isReplyDue() {
    Watermarks watermarks = raft.getWatermarks();
    long answeredIndex =
        raft.getLeader() == null ? watermarks.getDurable().getIndex() : watermarks.getCommit().getIndex();
    return answeredIndex < raft.getTail().getIndex();
  }

  public Failure createNotLeaderFailure() {
    int leaderId = raft.getLeaderId();
    int expectedLeaderId = leaderId == 0 && raft.getTerm() == successorTerm ? successorId : leaderId;
    return new Failure(ErrorCode.NOT_LEADER, "node " + config.nodeId() + " does not lead log " + descriptor.name()
        + (leaderId == 0 ? ": " + describeWait() : "; node " + leaderId + " does"), expectedLeaderId,
        Optional.empty());
  }

  public Failure createUnavailableFailure() {
    String wait = describeWait();
    return Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "node " + config.nodeId() + " cannot serve log "
        + descriptor.name() + " now" + (wait.isEmpty() ? "" : ": " + wait));
  }

  /** Makes the status {@code FAILED} for this reason, or ends that if it is empty. The replica works on as it can. */
  public void setDiskProblem(String reason) {
    diskProblem = reason;
  }

  /** Like {@link #setDiskProblem}, for a snapshot or page that the replica cannot store. */
  public void setBlobProblem(String reason) {
    blobProblem = reason;
  }

  public ReplicaStatus getStatus() {
    String problem = diskProblem.isEmpty() ? blobProblem : diskProblem;
    Watermarks watermarks = raft.getWatermarks();
    LogTail first = raft.getSegments().getFirstStart();
    return new ReplicaStatus(config.nodeId(), config.nonce(),
        problem.isEmpty() ? raft.getReportedState() : ReplicaStatus.State.FAILED, raft.getTerm(),
        raft.getLeaderId(),
        watermarks.getDurable().position().endOffset(), watermarks.getCommit().position().endOffset(),
        watermarks.getVisible().getOffset(), watermarks.getFloor().offset(), LocalFloor.of(raft.getSegments()).offset(),
        raft.getTail().bytePosition() - first.bytePosition(), problem.isEmpty() ? describeWait() : problem,
        raft.getMembershipStatus().withLast(raft.getMembership()), Optional.of(raft.getTail().position()),
        watermarks.getDurable().getIndex(),
        watermarks.getCommit().getIndex(), listSilentFollowers(),
        getRetention().findArchive().map(archive -> archive.archived().offset()), watermarks.getLocalFloor().offset(),
        getRetention().getLostRanges());
  }

  private List<Integer> listSilentFollowers() {
    Leader leader = raft.getLeader();
    return leader == null
        ? List.of()
        : leader.getFollowers().stream().filter(follower -> !follower.responsive()).map(FollowerStatus::nodeId)
            .toList();
  }

  /** Releases all buffers and fails all open requests. */
  public void close() {
    raft.close();
    stateMemory.close();
    updateSequencer();
  }

  private String describeWait() {
    if (raft.isDiskHung()) {
      return "waiting for a flush that does not complete; check the disk";
    }
    boolean active = raft.getState() == ReplicaStatus.State.ACTIVE
        || raft.getState() == ReplicaStatus.State.READ_REPLICA;
    Membership membership = raft.getMembership();
    Membership.Role role = membership.getRole(config.nodeId());
    if (raft.getLeaderId() == 0 && role != Membership.Role.VOTER) {
      return "waiting for a leader among the voters " + membership.voters()
          + (role == Membership.Role.NONE ? "; this node is not a member yet, or no longer" : "");
    }
    if (raft.getLeaderId() == 0) {
      List<Integer> silentPeers = raft.findSilentPeers();
      String wait = "waiting for a leader, which needs " + membership.getVoterSets().stream()
          .map(voters -> (voters.size() / 2 + 1) + " active voters or all of " + voters)
          .collect(Collectors.joining(", and "))
          + (silentPeers.isEmpty() ? "" : "; nodes " + silentPeers + " do not answer");
      List<Integer> divergedPeers = raft.findDivergedPeers();
      if (!divergedPeers.isEmpty()) {
        return wait + "; nodes " + divergedPeers + " hold another history than this node. Empty the data directory of"
            + " each node that was restored from a history which a restore of all nodes had discarded";
      }
      return (active && !raft.isTrusted()) || !raft.lacksActiveQuorum() ? wait : wait + describeTrustAdvice();
    }
    if (raft.isWaitingForSnapshots()) {
      return "fetching stored snapshots from its peers";
    }
    if (!raft.canServeReads()) {
      return "catching up with node " + raft.getLeaderId() + (active ? "" : " until its rejoin entry is committed");
    }
    return raft.mayLackSnapshots() ? "catching up with node " + raft.getLeaderId() : "";
  }

  private String describeTrustAdvice() {
    if (descriptor.isRestored() && raft.getWatermarks().getDurable().getIndex() == 0) {
      return "; this replica of a restored log is empty, and cannot lead it. If all are, run 'tidemark log delete', and"
          + " restore the log from its archive again";
    }
    return (raft.isRolledBack() ? "; this disk was emptied, restored or damaged" : "")
        + ". If the missing nodes or disks cannot return, continue from the most complete copy present, losing any"
        + " acknowledged record that it lacks: tidemark log trust-disks " + descriptor.name() + " --reason TEXT";
  }

  private void onEntryApplied(EntryHeader header, Response response) {
    // A sequencer of an earlier term must not take another leader's entry for its own at the same index.
    Sequencer current = updateSequencer();
    if (current != null) {
      current.onEntryApplied(header, response);
    }
  }

  /** Returns the sequencer of the current leadership, after ending that of any earlier one. */
  private @Nullable Sequencer updateSequencer() {
    Leader leader = raft.getLeader();
    Sequencer previous = sequencer;
    if (previous != null && !previous.getLeader().equals(leader)) {
      sequencer = null;
      stateMemory.forgetProposals();
      successorId = previous.getLeader().getTransfer().getTargetId();
      successorTerm = raft.getTerm();
      previous.failAll(createNotLeaderFailure());
    }
    if (sequencer == null && leader != null) {
      sequencer =
          new Sequencer(leader, raft, state, new ConditionChecker(raft, state, host), stateMemory, host, this::propose);
    }
    return sequencer;
  }
}
