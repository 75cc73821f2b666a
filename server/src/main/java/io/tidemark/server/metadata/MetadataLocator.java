package io.tidemark.server.metadata;

import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.MetadataLogDefinition;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.replica.FoundingProof;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the replicas of the metadata log, which move like those of any log. Its sources are the configuration, the
 * node's own replica, the catalog, and other nodes; the newest answer wins. Runs on the metadata log's event loop.
 */
public final class MetadataLocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLocator.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final long SEARCH_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  /** A node that was cut off while every replica moved learns of that only from another node. */
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MAX_QUERIED_COUNT = 8;

  private final NodeConfig config;
  private final ReplicaManager replicas;
  private final NodeDirectory directory;
  private final EventLoopContext loop;
  private final PeerLocator peers;
  private final AddressQuarantine quarantine;
  private Runnable onMoved = () -> {};
  private @Nullable Membership membership;
  private Response.LogLocation location =
      new Response.LogLocation(LogDescriptor.METADATA_LOG_ID, MetadataLogDefinition.NAME,
          List.of(), 0, List.of(), -1);
  private long lastQueryNanos;
  private boolean verifying;
  private boolean queryingQuarantine;
  private String lastProblem = "";

  public MetadataLocator(ReplicaManager replicas, AddressQuarantine quarantine) {
    this.quarantine = quarantine;
    this.replicas = replicas;
    config = replicas.getConfig();
    directory = replicas.getNodeDirectory();
    loop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID);
    peers = new PeerLocator(loop, () -> onMoved.run());
    lastQueryNanos = loop.eventLoop().getNanoTime() - (config.nodes().isEmpty() ? SEARCH_INTERVAL_NANOS : 0);
    if (!config.nodes().isEmpty()) {
      acceptEntry(LogMetadata.of(MetadataLogDefinition.createDescriptor(config.nodes())));
    }
  }

  public void setListener(Runnable listener) {
    onMoved = listener;
  }

  /** Returns the replicas under the addresses that this node dials; none until a joining node has reached a seed. */
  Response.LogLocation getDialedLocation() {
    return withReplicas(directory::listDialedNodes);
  }

  public Response.LogLocation getAdvertisedLocation() {
    return withReplicas(directory::listNodes);
  }

  public Optional<Membership> getMembership() {
    return Optional.ofNullable(membership);
  }

  /** Returns whether this node is one of the replicas. */
  boolean isLocalReplica() {
    return location.replicas().stream().anyMatch(node -> node.nodeId() == config.nodeId());
  }

  public void acceptEntry(LogMetadata entry) {
    acceptLocation(entry.toLocation(directory::listNodes, 0), entry.descriptor().membership());
  }

  /** Replaces a location that the catalog still lacks after a barrier, and that is therefore of a discarded history. */
  public void verifyLocation(MetadataLog metadataLog) {
    if (verifying || findDifferingEntry(metadataLog.getCatalog()).isEmpty()) {
      return;
    }
    verifying = true;
    Response.LogLocation unverified = location;
    metadataLog.readCurrentCatalog(TIMEOUT).whenCompleteAsync((catalog, error) -> {
      verifying = false;
      if (error == null && location.equals(unverified)) {
        findDifferingEntry(catalog).ifPresent(
            entry -> setLocation(entry.toLocation(directory::listNodes, 0), entry.descriptor().membership()));
      }
    }, loop.eventLoop());
  }

  /** Starts this node's replica without the catalog, which cannot be read if the log needs that replica's vote. */
  public void startOwnReplica() {
    if (membership != null && isLocalReplica() && !directory.getIdentity().getState().founding()) {
      replicas.startReplica(MetadataLogDefinition.createDescriptor(membership), FoundingProof.NONE);
    }
  }

  /** Considers the address that a connecting peer has stated. */
  public void checkPeerAddress(NodeInfo peer) {
    peers.checkAddress(peer);
  }

  /** Asks a random node if it is time to. {@code isSearching} tells that the metadata log has not been reached yet. */
  public void queryIfDue(boolean isSearching) {
    if (quarantine.awaitsPeer() && !queryingQuarantine) {
      queryQuarantine();
    }
    long now = loop.eventLoop().getNanoTime();
    if (now
        - lastQueryNanos < (isSearching ? SEARCH_INTERVAL_NANOS : CHECK_INTERVAL_NANOS)) {
      return;
    }
    lastQueryNanos = now;
    List<Address> addresses = Stream.concat(config.seeds().stream(),
        directory.listNodes().stream().filter(node -> node.nodeId() != config.nodeId()).map(config::getDialAddress))
        .toList();
    if (!addresses.isEmpty()) {
      Address address = addresses.get(loop.random().nextInt(addresses.size()));
      loop.client().callNode(new NodeInfo(0, "", address), new NodeRequest.DescribeNode(), TIMEOUT)
          .thenAccept(response -> handleAnswer(address, response, isSearching));
    }
  }

  /** Asks several nodes, because some may have an empty disk too. */
  private void queryQuarantine() {
    queryingQuarantine = true;
    List<NodeInfo> nodes = new ArrayList<>(directory.listNodes());
    nodes.removeIf(node -> node.nodeId() == config.nodeId());
    Collections.shuffle(nodes, loop.random());
    ConcurrentCalls.callEach(nodes.stream().limit(MAX_QUERIED_COUNT).toList(), node -> loop.describeNode(node, TIMEOUT))
        .thenAccept(answers -> {
          queryingQuarantine = false;
          if (answers.isEmpty() || answers.stream().anyMatch(Optional::isPresent)) {
            quarantine.adoptQuarantine(answers.stream().flatMap(Optional::stream)
                .flatMap(answer -> answer.quarantinedNodes().stream()).toList());
          }
        });
  }

  private void handleAnswer(Address address, Response response, boolean isSearching) {
    if (!(response instanceof StatusResponse.NodeDescription description)) {
      if (location.replicas().isEmpty()) {
        reportProblem("seed " + address + " does not answer; check the setting 'seeds'");
      }
    } else if (!description.clusterId().equals(config.clusterId())) {
      reportProblem(address + " belongs to cluster " + Names.quote(description.clusterId()) + ", not to "
          + Names.quote(config.clusterId()) + "; check the settings 'cluster-id' and 'seeds'");
    } else if (description.metadataMembership().isPresent()) {
      Response.LogLocation reported = description.metadataLog();
      // After a change of addresses, a seed knows better than the stored catalog.
      boolean isTrusted = isSearching && config.seeds().contains(address);
      if (isTrusted) {
        quarantine.confirmMember(description.node());
        quarantine.adoptQuarantine(description.quarantinedNodes());
      }
      if (reported.placementVersion() >= location.placementVersion()) {
        reported.replicas().stream().filter(node -> isTrusted || directory.findNode(node.nodeId()).isEmpty())
            .forEach(directory::putNode);
      }
      acceptLocation(reported, description.metadataMembership().get());
      if (isSearching) {
        reported.replicas().stream().filter(node -> directory.findNode(node.nodeId()).isPresent())
            .forEach(peers::checkAddress);
      }
      // A node without founders in its configuration might have been given the id of another by mistake.
      if (isSearching && reported.placementVersion() == location.placementVersion()
          && reported.replicas().stream().anyMatch(node -> node.nodeId() == config.nodeId()
              && node.address().equals(config.getOwnNode().address()))) {
        startOwnReplica();
      }
    }
  }

  private void acceptLocation(Response.LogLocation newLocation, Membership newMembership) {
    boolean isNewer = newLocation.placementVersion() > location.placementVersion()
        || newLocation.placementVersion() == location.placementVersion()
            && newLocation.replicas().size() > location.replicas().size();
    if (isNewer) {
      setLocation(newLocation, newMembership);
    }
  }

  private void setLocation(Response.LogLocation newLocation, Membership newMembership) {
    location = newLocation;
    membership = newMembership;
    onMoved.run();
  }

  private Optional<LogMetadata> findDifferingEntry(Catalog catalog) {
    return catalog.findById(LogDescriptor.METADATA_LOG_ID).filter(
        entry -> entry.version() != location.placementVersion() || !entry.descriptor().membership().equals(membership)
            || !entry.listHosts().containsAll(listLocatedNodeIds()));
  }

  private Response.LogLocation withReplicas(Function<List<Integer>, List<NodeInfo>> nodes) {
    // The location omits the voters whose addresses were unknown when it was accepted.
    List<Integer> nodeIds = Stream.of(listLocatedNodeIds(), getMembership().map(Membership::voters).orElse(List.of()),
        listVotersOfNewerMembership()).flatMap(List::stream).distinct().toList();
    return new Response.LogLocation(location.logId(), location.name(), nodes.apply(nodeIds), 0,
        location.readReplicaIds(),
        location.placementVersion());
  }

  private List<Integer> listLocatedNodeIds() {
    return location.replicas().stream().map(NodeInfo::nodeId).toList();
  }

  /**
   * Returns the voters of the local replica's membership if it is newer than {@link #membership}. The catalog file is
   * written after a delay, so after a power loss only the log may name a voter that the election needs. That voter
   * starts a missing replica once a peer's location lists it.
   */
  private List<Integer> listVotersOfNewerMembership() {
    return Optional.ofNullable(replicas.findReplica(LogDescriptor.METADATA_LOG_ID))
        .flatMap(LogReplica::getRunningReplica).map(replica -> replica.getRaft().getMembership())
        .filter(logged -> membership != null && logged.isNewerThan(membership))
        .map(logged -> logged.listMembers(Membership.Role.VOTER)).orElse(List.of());
  }

  private void reportProblem(String problem) {
    if (!problem.equals(lastProblem)) {
      lastProblem = problem;
      LOGGER.warn("cannot locate the metadata log, retrying: {}", problem);
    }
  }
}
