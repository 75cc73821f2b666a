package io.tidemark.client;

import io.tidemark.client.internal.LogStatusQuery;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges nodes by what the replicas of their logs report now. The controller's view would be too old for that. */
final class NodeChecks {
  private static final int MAX_CONCURRENT_SAMPLES = 256;
  /** A replica is current if within this time it flushes what was committed at the start. */
  private static final Duration CATCH_UP_TIME = Duration.ofMillis(400);
  /** Equals the flush time after which a replica reports its disk as hung. */
  private static final Duration DISK_PROBE_TIMEOUT = Duration.ofSeconds(5);

  record Commit(long offset, long index) {}

  /** The reports of one log's replicas. */
  record Sample(Response.LogLocation log, List<LogStatus.Replica> replicas) {
    Stream<ReplicaStatus> streamReports() {
      return replicas.stream().flatMap(replica -> replica.status().stream());
    }

    /** Returns the highest commit point that any replica reports. */
    Commit getCommit() {
      return new Commit(streamReports().mapToLong(ReplicaStatus::commitOffset).max().orElse(0),
          streamReports().mapToLong(ReplicaStatus::commitIndex).max().orElse(0));
    }

    Optional<Membership> findNewestMembership() {
      return streamReports().max(ReplicaStatus.MEMBERSHIP_ORDER).map(status -> status.membership().membership());
    }

    /** Like {@link #describeReplica}, but a voter counts only if its replies reach the leader of the newest term. */
    String describeVoter(int nodeId, Commit required) {
      String problem = describeReplica(nodeId, required);
      long term = streamReports().mapToLong(ReplicaStatus::term).max().orElse(0);
      return problem.isEmpty()
          && streamReports().anyMatch(status -> status.term() == term && status.silentFollowerIds().contains(nodeId))
              ? "the leader gets no reply from node " + nodeId
              : problem;
    }

    /** Returns why the node's replica cannot be relied on, or an empty string. */
    String describeReplica(int nodeId, Commit required) {
      Optional<LogStatus.Replica> replica = replicas.stream().filter(next -> next.node().nodeId() == nodeId).findAny();
      ReplicaStatus status = replica.flatMap(LogStatus.Replica::status).orElse(null);
      if (status == null) {
        return "node " + nodeId + " gives no report (" + replica.map(LogStatus.Replica::problem).orElse("") + ")";
      }
      if (status.state() != ReplicaStatus.State.ACTIVE && status.state() != ReplicaStatus.State.READ_REPLICA
          || !status.waitingFor().isEmpty()) {
        return "node " + nodeId + " is " + status.state().name().toLowerCase(Locale.ROOT)
            + (status.waitingFor().isEmpty() ? "" : " (" + status.waitingFor() + ")");
      }
      if (status.durableOffset() < required.offset()) {
        return "node " + nodeId + " is " + (required.offset() - status.durableOffset()) + " records behind";
      }
      // A node of release 1 reports no index.
      return status.durableIndex() > 0 && status.durableIndex() < required.index()
          ? "node " + nodeId + " is " + (required.index() - status.durableIndex()) + " entries behind"
          : "";
    }
  }

  private final BlockingClient client;

  NodeChecks(BlockingClient client) {
    this.client = client;
  }

  /** {@code isDown} tells whether the controller lists the node as down. */
  List<String> listLedLogs(int nodeId, BooleanSupplier isDown) {
    List<Sample> suspects = sampleLogs(client.listLogs(nodeId)).stream()
        .filter(sample -> mayLead(nodeId, sample.streamReports().toList())).toList();
    boolean isSilent = suspects.stream().flatMap(Sample::streamReports).noneMatch(own -> own.nodeId() == nodeId);
    return suspects.isEmpty() || isSilent && isDown.getAsBoolean()
        ? List.of()
        : suspects.stream().map(sample -> sample.log().name()).toList();
  }

  /** Without the node's own report, only another leader of the newest term proves that it does not lead. */
  static boolean mayLead(int nodeId, List<ReplicaStatus> reports) {
    long term = reports.stream().mapToLong(ReplicaStatus::term).max().orElse(0);
    return reports.stream().filter(own -> own.nodeId() == nodeId).findAny().map(own -> own.leaderId() == nodeId)
        .orElseGet(() -> reports.stream()
            .noneMatch(other -> other.term() == term && other.leaderId() != 0 && other.leaderId() != nodeId));
  }

  List<LogProblem> checkStop(Set<Integer> nodeIds) {
    Map<Long, Response.LogLocation> logs = new LinkedHashMap<>();
    nodeIds.forEach(nodeId -> client.listLogs(nodeId).stream().filter(log -> !log.readReplicaIds().contains(nodeId))
        .forEach(log -> logs.put(log.logId(), log)));
    // The probes can take seconds, so they precede the samples, which must be recent.
    Map<Integer, String> diskProblems = probeDisks(logs.values().stream().flatMap(log -> log.replicas().stream())
        .filter(node -> !nodeIds.contains(node.nodeId())).distinct().toList());
    return findProblems(List.copyOf(logs.values()),
        (sample, commit) -> describeQuorum(sample, commit, nodeIds, diskProblems));
  }

  /** Returns, by node id, why a node has completed no flush. A replica of an idle log is current without one. */
  private Map<Integer, String> probeDisks(List<NodeInfo> nodes) {
    List<Response> responses = client.awaitAll(nodes, MAX_CONCURRENT_SAMPLES, this::probeDisk);
    Map<Integer, String> problems = new LinkedHashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      int nodeId = nodes.get(index).nodeId();
      if (responses.get(index) instanceof Failure failure) {
        problems.put(nodeId, describeFailedProbe(nodeId, failure));
      }
    }
    return problems;
  }

  List<LogProblem> checkReadiness(int nodeId) {
    List<Response.LogLocation> logs = client.listLogs(nodeId);
    List<LogProblem> problems = findProblems(logs, (sample, commit) -> {
      // A node does not have to finish copying a log that is only moving to it.
      boolean isMember = sample.findNewestMembership().map(membership -> membership.getRole(nodeId))
          .map(role -> role == Membership.Role.VOTER || role == Membership.Role.READ_REPLICA).orElse(true);
      return isMember ? sample.describeReplica(nodeId, commit) : "";
    });
    if (!problems.isEmpty()) {
      return problems;
    }
    // Catching up is what starts a warm-up, so it is checked second.
    return logs.stream().flatMap(log -> log.replicas().stream()).filter(node -> node.nodeId() == nodeId).findAny()
        .flatMap(this::findNodeProblem)
        .map(problem -> logs.stream().map(log -> new LogProblem(log.name(), problem)).toList()).orElse(List.of());
  }

  boolean answersPing(NodeInfo node) {
    return client.await(client.async.callNode(node, new NodeRequest.Ping(), client.timeout)) instanceof Response.Done;
  }

  /** Reports a failing disk or a running warm-up, which a node reveals only to an administrator of the cluster. */
  private Optional<String> findNodeProblem(NodeInfo node) {
    Response response = client.await(probeDisk(node));
    if (response instanceof Failure failure && failure.code() != ErrorCode.ACCESS_DENIED) {
      return Optional.of(describeFailedProbe(node.nodeId(), failure));
    }
    return response instanceof StatusResponse.NodeDescription description && description.warmingUp()
        ? Optional.of("node " + node.nodeId() + " is warming up")
        : Optional.empty();
  }

  private CompletableFuture<Response> probeDisk(NodeInfo node) {
    return client.async.callNode(node, new NodeRequest.DescribeNode(true), DISK_PROBE_TIMEOUT);
  }

  private static String describeFailedProbe(int nodeId, Failure failure) {
    return "node " + nodeId + " completes no flush (" + failure.message() + "); check its disk";
  }

  /** During a move, the target's voters need a majority too, since the log may switch to them at any moment. */
  static String describeQuorum(Sample sample, Commit required, Set<Integer> stoppingIds,
      Map<Integer, String> diskProblems) {
    Membership membership = sample.findNewestMembership().orElse(null);
    if (membership == null) {
      return "no replica answers";
    }
    for (List<Integer> voters : List.of(membership.voters(), membership.targetVoters())) {
      List<Integer> remaining = voters.stream().filter(nodeId -> !stoppingIds.contains(nodeId)).toList();
      List<String> problems = remaining.stream().map(nodeId -> {
        String problem = sample.describeVoter(nodeId, required);
        return problem.isEmpty() ? diskProblems.getOrDefault(nodeId, "") : problem;
      }).filter(problem -> !problem.isEmpty()).toList();
      int currentCount = remaining.size() - problems.size();
      if (remaining.size() < voters.size() && currentCount <= voters.size() / 2) {
        return "only " + currentCount + " of the voters " + voters + " would be left"
            + (problems.isEmpty() ? "" : ": " + String.join("; ", problems));
      }
    }
    return "";
  }

  /** Under load some replica is always an instant behind, so a log that fails is judged again a little later. */
  private List<LogProblem> findProblems(List<Response.LogLocation> logs, BiFunction<Sample, Commit, String> describe) {
    List<Sample> suspects = sampleLogs(logs).stream()
        .filter(sample -> !describe.apply(sample, sample.getCommit()).isEmpty()).toList();
    if (suspects.isEmpty()) {
      return List.of();
    }
    client.await(new CompletableFuture<Boolean>().completeOnTimeout(true, CATCH_UP_TIME.toMillis(),
        TimeUnit.MILLISECONDS));
    List<Sample> later = sampleLogs(suspects.stream().map(Sample::log).toList());
    return IntStream.range(0, later.size())
        .mapToObj(index -> new LogProblem(later.get(index).log().name(),
            describe.apply(later.get(index), suspects.get(index).getCommit())))
        .filter(problem -> !problem.problem().isEmpty()).toList();
  }

  private List<Sample> sampleLogs(List<Response.LogLocation> logs) {
    return client.awaitAll(logs, MAX_CONCURRENT_SAMPLES,
        log -> LogStatusQuery.describeReplicas(client.async, log).thenApply(replicas -> new Sample(log, replicas)));
  }
}
