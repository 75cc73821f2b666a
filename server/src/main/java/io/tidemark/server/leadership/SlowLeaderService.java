package io.tidemark.server.leadership;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.consensus.RoundTrips;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.peer.PeerLatencies;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for the leadership when the leader keeps answering pings much later than a majority of other voters does. Only
 * a slow commit starts the pings. If all links or the disks are slow, the leader stays.
 */
public final class SlowLeaderService implements ReplicaService {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowLeaderService.class);
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  /** The first checks open connections, and have no samples yet. */
  private static final int CHECKS_PER_SLOW_COMMIT = 5;
  private static final int MIN_SLOW_CHECK_COUNT = 8;
  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_SLOW_CHECK_COUNT = 512;
  private static final long BACKOFF_RESET_NANOS = Duration.ofMinutes(30).toNanos();

  private final ReplicaContext context;
  private final RaftReplica raft;
  private final PeerLatencies latencies;
  /** The entry whose commit is being timed, or 0. */
  private long timedIndex;
  private long timedNanos;
  private int remainingCheckCount;
  private long nextCheckNanos;
  private long term;
  /** The consecutive checks that found the leader of {@code term} slow. */
  private int slowCheckCount;
  /** Grows with each attempt, because a log that saturates its leader's link makes every leader slow. */
  private int requiredCheckCount = MIN_SLOW_CHECK_COUNT;
  private long backoffNanos;

  public SlowLeaderService(ReplicaContext context, PeerLatencies latencies) {
    this.context = context;
    this.latencies = latencies;
    raft = context.replica().getRaft();
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    return false;
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return Deadlines.createIf(remainingCheckCount > 0, nextCheckNanos);
  }

  @Override
  public void onDeadline() {
    scheduleCheck();
    checkLeader();
  }

  @Override
  public void onDrained() {
    long commitIndex = raft.getCommittedPrefix().index();
    if (timedIndex != 0 && commitIndex >= timedIndex) {
      timedIndex = 0;
      if (context.eventLoop().getNanoTime() - timedNanos >= RoundTrips.MIN_SLOW_NANOS) {
        if (remainingCheckCount == 0) {
          scheduleCheck();
        }
        remainingCheckCount = CHECKS_PER_SLOW_COMMIT;
      }
    }
    if (timedIndex == 0 && raft.getLeader() == null && raft.getTail().getIndex() > commitIndex) {
      timedIndex = raft.getTail().getIndex();
      timedNanos = context.eventLoop().getNanoTime();
    }
  }

  @Override
  public void close() {
    // The answer to an open request is not used.
  }

  private void scheduleCheck() {
    nextCheckNanos =
        Deadlines.roundDown(context.eventLoop().getNanoTime(), Deadlines.RESOLUTION_NANOS) + CHECK_INTERVAL_NANOS;
  }

  private void checkLeader() {
    if (term != raft.getTerm()) {
      term = raft.getTerm();
      if (slowCheckCount >= MIN_SLOW_CHECK_COUNT / 2) {
        increaseBackoff();
      }
      slowCheckCount = 0;
    }
    if (context.eventLoop().getNanoTime() - backoffNanos > BACKOFF_RESET_NANOS) {
      requiredCheckCount = MIN_SLOW_CHECK_COUNT;
    }
    // Voters take turns, so that they rarely ask at once.
    int rank = raft.getMembership().voters().indexOf(context.config().nodeId());
    if (rank < 0 || context.nodeDirectory().isDrained() || !isLeaderSlow()) {
      slowCheckCount = 0;
      remainingCheckCount--;
    } else if (++slowCheckCount >= requiredCheckCount + rank) {
      LOGGER.warn("log {}: node {}, which leads, answers much later than the other voters; asking it for the"
          + " leadership", context.descriptor().name(), raft.getLeaderId());
      context.requestLeadership();
      increaseBackoff();
      slowCheckCount = 0;
      remainingCheckCount = 0;
    }
  }

  private void increaseBackoff() {
    requiredCheckCount = Math.min(BACKOFF_FACTOR * requiredCheckCount, MAX_SLOW_CHECK_COUNT);
    backoffNanos = context.eventLoop().getNanoTime();
  }

  private boolean isLeaderSlow() {
    if (raft.getState() != ReplicaStatus.State.ACTIVE) {
      return false;
    }
    List<NodeInfo> peers = context.listPeers();
    long leaderNanos = peers.stream().filter(peer -> peer.nodeId() == raft.getLeaderId())
        .mapToLong(leader -> latencies.sampleRoundTripNanos(leader).orElse(0)).findFirst().orElse(0);
    if (leaderNanos < RoundTrips.MIN_SLOW_NANOS) {
      return false;
    }
    Set<Integer> fastIds = new HashSet<>(Set.of(context.config().nodeId()));
    for (NodeInfo peer : peers) {
      if (RoundTrips.isMuchSlower(leaderNanos, latencies.sampleRoundTripNanos(peer).orElse(leaderNanos))) {
        fastIds.add(peer.nodeId());
      }
    }
    return raft.getMembership().isQuorum(fastIds::contains);
  }
}
