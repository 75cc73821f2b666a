package io.tidemark.server.archive;

import io.tidemark.archive.Futures;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.ManifestWriter;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.service.ReplicaAccess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The host ids of a log's voters, as one leadership learns them. */
final class VoterHosts {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final ReplicaAccess replica;
  private final Map<Integer, Long> reportedIdsByNodeId = new TreeMap<>();
  private final Map<Integer, Long> inheritedIdsByNodeId = new TreeMap<>();
  private final Map<Integer, CompletableFuture<Boolean>> queriesByNodeId = new TreeMap<>();

  VoterHosts(ArchiveAccess archive) {
    replica = archive.replica();
    reportedIdsByNodeId.put(replica.getNodeId(), archive.resources().getHostId());
  }

  /** Asks the voters that have not answered yet. Completes normally, on the event loop. */
  CompletableFuture<?> queryVoters() {
    return queryVoters(nodeId -> !reportedIdsByNodeId.containsKey(nodeId), _ -> {});
  }

  /**
   * Asks all other voters again, because a node can move to another host during a leadership. The first query after a
   * move fails with the connection to the former host, so it is repeated.
   */
  void refreshIds(Runnable onChanged) {
    Map<Integer, Long> previous = getIdsByNodeId();
    Set<Integer> answeredIds = new TreeSet<>(Set.of(replica.getNodeId()));
    queryVoters(nodeId -> !answeredIds.contains(nodeId), answeredIds::add)
        .thenCompose(_ -> queryVoters(nodeId -> !answeredIds.contains(nodeId), _ -> {})).thenRun(() -> {
          if (!getIdsByNodeId().equals(previous)) {
            replica.scheduleTask(0, onChanged);
          }
        });
  }

  /** Returns whether enough voters have answered that a manifest of these hosts would name one of them. */
  boolean hasQuorum() {
    return replica.getRaft().getMembership().isQuorum(reportedIdsByNodeId::containsKey);
  }

  boolean includesWriterOf(Manifest manifest) {
    return manifest.writer().map(this::includesWriter)
        .orElseGet(() -> reportedIdsByNodeId.values().stream().anyMatch(manifest::isOfHost));
  }

  /** One common host is no proof, since a copy of the cluster can run on a host that the original has left. */
  boolean includesWriter(ManifestWriter writer) {
    Map<Integer, Long> writerIds = writer.hostIdsByNodeId();
    long commonCount = reportedIdsByNodeId.values().stream().filter(writerIds::containsValue).count();
    long otherCount = reportedIdsByNodeId.entrySet().stream()
        .filter(host -> writerIds.containsKey(host.getKey()) && !writerIds.containsValue(host.getValue())).count();
    return commonCount > otherCount && (hasQuorum() || !canQuery());
  }

  /** Takes the ids of the voters that do not answer from an earlier manifest of the same hosts. */
  void inheritIds(ManifestWriter writer) {
    inheritedIdsByNodeId.putAll(writer.hostIdsByNodeId());
  }

  Map<Integer, Long> getIdsByNodeId() {
    Map<Integer, Long> idsByNodeId = new TreeMap<>(inheritedIdsByNodeId);
    idsByNodeId.putAll(reportedIdsByNodeId);
    idsByNodeId.keySet().removeIf(
        nodeId -> nodeId != replica.getNodeId() && !replica.getRaft().getMembership().voters().contains(nodeId));
    return idsByNodeId;
  }

  private boolean canQuery() {
    return replica.context().nodeDirectory().getClusterFormat() >= FormatVersion.V4;
  }

  private CompletableFuture<?> queryVoters(Predicate<Integer> isSelected, Consumer<Integer> onAnswer) {
    List<Integer> nodeIds =
        replica.getRaft().getMembership().voters().stream().filter(isSelected.and(_ -> canQuery())).toList();
    return Futures.runInParallel(replica.context().nodeDirectory().listDialedNodes(nodeIds),
        voter -> queriesByNodeId
            .compute(voter.nodeId(), (_, query) -> query == null || query.isDone() ? queryVoter(voter) : query)
            .thenAccept(hasAnswered -> {
              if (hasAnswered) {
                onAnswer.accept(voter.nodeId());
              }
            }));
  }

  private CompletableFuture<Boolean> queryVoter(NodeInfo voter) {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    replica.callPeer(voter, new ArchiveMessage.DescribeHost(replica.getLogId()), List.of(), TIMEOUT, (response, _) -> {
      if (response instanceof ArchiveMessage.HostDescribed host) {
        reportedIdsByNodeId.put(voter.nodeId(), host.hostId());
      }
      answered.complete(response instanceof ArchiveMessage.HostDescribed);
    });
    return answered;
  }
}
