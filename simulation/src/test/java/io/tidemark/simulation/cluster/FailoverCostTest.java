package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.AsyncSession;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.simulation.network.Envelope;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
/**
 * The messages and flushes that a paused rack costs for each log that loses its leader. The limits hold at any size;
 * {@code -Dscale.nodes=300} runs a larger one, and prints the counts.
 */
class FailoverCostTest {
  private static final int NODE_COUNT = Integer.getInteger("scale.nodes", 9);
  private static final int LOG_COUNT = Integer.getInteger("scale.logs", 10 * NODE_COUNT);

  private final LargeCluster cluster = new LargeCluster(NODE_COUNT, 3,
      Map.of("disk-capacity", "64GiB", "leader-balance-interval", "off"));
  private final Map<String, Long> frameCountsByType = new TreeMap<>();
  private final Set<List<Long>> campaigns = new HashSet<>();

  @Test
  void electsEachSuccessorInOneCampaignWithSharedFlushes() {
    List<AsyncSession> sessions = cluster.createLogsWithSessions(LOG_COUNT);
    appendToEachLog(sessions);
    cluster.runFor(Duration.ofSeconds(4));
    cluster.getNetwork().addObserver(this::countFrame);
    // Each replica outside the rack also flushes the appended record.
    long startFlushCount = cluster.countFlushes() + LOG_COUNT * 5L * 2 / 3;
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long startNanos = cluster.getNowNanos();

    pauseRack();
    appendToEachLog(sessions);

    Duration duration = Duration.ofNanos(cluster.getNowNanos() - startNanos);
    double electionCount = (double) campaigns.stream().map(List::getFirst).distinct().count();
    double flushCount = (cluster.countFlushes() - startFlushCount) / electionCount;
    double frameCount = frameCountsByType.values().stream().mapToLong(Long::longValue).sum() / electionCount;
    if (System.getProperty("scale.nodes") != null) {
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
      System.out.printf(Locale.ROOT,
          "%d nodes, %d logs: writable after %d ms; %.0f elections, each %.2f campaigns, %.1f flushes, %.1f frames,"
              + " %.1f ms of CPU; %s%n",
          NODE_COUNT, LOG_COUNT, duration.toMillis(), electionCount, campaigns.size() / electionCount, flushCount,
          frameCount, cpuNanos / 1e6 / electionCount, frameCountsByType);
    }
    assertThat(duration).isLessThan(Duration.ofSeconds(1));
    assertThat(campaigns.size() / electionCount).as("campaigns per election").isBetween(1.0, 1.1);
    // Without sharing, each of at least three voters flushes its vote twice and the first entry once.
    // Above 60 nodes, the count can include the flushes of the controller's commands.
    assertThat(flushCount).as("flushes per election").isLessThan(NODE_COUNT <= 60 ? 8 : 9);
  }

  @Test
  void clientLearnsOtherSuccessorsBeforeItNeedsThem() {
    List<AsyncSession> sessions = cluster.createLogsWithSessions(LOG_COUNT);
    Map<Integer, List<AsyncSession>> sessionsByLeaderId = new TreeMap<>();
    AtomicInteger receiverId = new AtomicInteger();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof LogRequest.Append && frame.senderId() > NODE_COUNT) {
        receiverId.set(frame.receiverId());
      }
    });
    for (AsyncSession session : sessions) {
      appendToEachLog(List.of(session));
      sessionsByLeaderId.computeIfAbsent(receiverId.get(), _ -> new ArrayList<>()).add(session);
    }
    List<AsyncSession> affected = sessionsByLeaderId.get(receiverId.get());
    cluster.runFor(Duration.ofSeconds(2));

    cluster.getNode(receiverId.get()).pause();
    appendToEachLog(affected.subList(0, 1));
    // The nodes that have no replica of that log miss the paused node only at its next heartbeat.
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNetwork().addObserver(this::countFrame);
    long startNanos = cluster.getNowNanos();
    appendToEachLog(affected);

    assertThat(affected).hasSizeGreaterThan(3);
    assertThat(Duration.ofNanos(cluster.getNowNanos() - startNanos)).isLessThan(Duration.ofMillis(30));
    assertThat(frameCountsByType).doesNotContainKey("DescribeReplica");
  }

  @Test
  void newClientWaitsForAtMostOnePausedBootstrapNode() {
    cluster.createLogsWithSessions(1);
    pauseRack();
    cluster.runFor(Duration.ofSeconds(2));
    List<SimulatedNode> bootstrap = Stream.of(1, 4, 7, 2).map(cluster::getNode).toList();
    long startNanos = cluster.getNowNanos();

    cluster.awaitAll(IntStream.rangeClosed(1, 20).mapToObj(number -> cluster.createClient(number, bootstrap)
        .getAsyncClient().callAnyNode(new NodeRequest.Ping(), LargeCluster.TIMEOUT)).toList());

    // Silence is detected after 750 to 850 ms, so waiting for a second node would exceed this limit.
    // The check that two bootstrap nodes belong to one cluster takes 250 ms for each of the three paused ones.
    assertThat(Duration.ofNanos(cluster.getNowNanos() - startNanos)).isLessThan(Duration.ofMillis(900 + 3 * 250));
  }

  private void pauseRack() {
    cluster.getNodes().stream().filter(node -> node.getInfo().rack().equals("rack-1")).forEach(SimulatedNode::pause);
  }

  private void appendToEachLog(List<AsyncSession> sessions) {
    cluster.awaitAll(sessions.stream().map(session -> session.append(null, new byte[100])).toList());
  }

  private void countFrame(Envelope frame) {
    Object body = frame.message() instanceof PeerMessage.Consensus envelope ? envelope.body() : frame.message();
    frameCountsByType.merge(body.getClass().getSimpleName(), 1L, Long::sum);
    if (frame.message() instanceof PeerMessage.Consensus envelope && body instanceof ConsensusMessage.VoteRequest) {
      campaigns.add(List.of(envelope.logId(), envelope.term(), envelope.senderNonce()));
    }
  }
}
