package io.tidemark.server.archive;

import io.tidemark.archive.ArchiveTree;
import io.tidemark.archive.IdentifiedStore;
import io.tidemark.core.consensus.FollowerStatus;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.leadership.LeadershipReason;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ArchiveMessage.ReadStoreMarkers;
import io.tidemark.protocol.message.ArchiveMessage.StoreMarkers;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.service.ReplicaAccess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Finds the store whose marker the leader and a majority of the voters read. A directory that only a minority sees,
 * such as an empty mount point, must never get the only copy of a record. A leader that cannot read that marker hands
 * its leadership to a voter that can.
 */
final class StoreProbe {
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_TIMEOUT_FACTOR = 6;
  private static final long MAX_STORE_ID = 1L << 62;

  /** One failed read can be a transient error, or precede the creation of the marker. */
  private static final int MIN_HANDOVER_FAILURE_COUNT = 2;

  private final ArchiveAccess archive;
  private final ReplicaAccess replica;
  private final Leader leader;
  private final BooleanSupplier isCurrent;
  private int failureCount;

  /** The number of consecutive rounds in which a majority without the leader has read a marker. */
  private int leaderFailureCount;

  StoreProbe(ArchiveAccess archive, Leader leader, BooleanSupplier isCurrent) {
    this.archive = archive;
    this.leader = leader;
    this.isCurrent = isCurrent;
    replica = archive.replica();
  }

  /** Answers {@code request} from this node's view of the store. */
  static void readMarkers(ArchiveAccess archive, ReadStoreMarkers request, Consumer<Response> onResponse) {
    long knownId = archive.resources().findStoreId(request.uri()).orElse(0);
    long newId = request.writes() ? archive.random().nextLong(1, MAX_STORE_ID) : 0;
    archive.runOnStore(request.uri(), request.storeId(),
        store -> store instanceof IdentifiedStore identified
            ? (request.writes() ? identified.checkWrite() : identified.checkMarker())
                .thenApply(_ -> List.of(request.storeId()))
            : IdentifiedStore.listIds(store)
                .thenCompose(ids -> ids.isEmpty() && request.writes()
                    ? IdentifiedStore.createMarker(store, newId).thenApply(_ -> List.of(newId))
                    : CompletableFuture.completedFuture(ids)),
        ids -> onResponse.accept(new StoreMarkers(ids, knownId)), onResponse::accept);
  }

  /**
   * Calls one callback, unless the leadership or the archive ends first.
   *
   * @param requiredId the only acceptable store; 0 accepts any, and lets a voter create the marker of a new one
   */
  void findStore(long requiredId, LongConsumer onFound, Consumer<Failure> onFailure) {
    new Round(requiredId, 0, onFound, onFailure).start(false);
  }

  /** Hands the leadership over if a majority without this node can write to the store. */
  void checkWrites(long storeId, Runnable onEnd) {
    new Round(storeId, 0, _ -> onEnd.run(), _ -> onEnd.run()).start(true);
  }

  /** One request to each voter that answers. */
  private final class Round {
    private final long requiredId;
    private final int creationCount;
    private final LongConsumer onFound;
    private final Consumer<Failure> onFailure;
    private final String uri = replica.getState().getSettings().archiveUri();
    private final Membership membership = replica.getRaft().getMembership();

    /** Nodes of format 3 do not know the request, so the leader's view decides until the cluster is upgraded. */
    private final boolean asksFollowers = replica.context().nodeDirectory().getClusterFormat() >= FormatVersion.V4;
    private final Map<Integer, NodeInfo> followersById = new TreeMap<>();
    private final Map<Integer, StoreMarkers> markersByNodeId = new TreeMap<>();
    private final Map<Integer, Failure> failuresByNodeId = new TreeMap<>();
    /** The stores in which this node finds a marker, but not what the log was restored from. No voter would. */
    private List<Long> incompleteStoreIds = List.of();
    private boolean ended;

    Round(long requiredId, int creationCount, LongConsumer onFound, Consumer<Failure> onFailure) {
      this.requiredId = requiredId;
      this.creationCount = creationCount;
      this.onFound = onFound;
      this.onFailure = onFailure;
    }

    void start(boolean writes) {
      replica.context().nodeDirectory().listDialedNodes(leader.getFollowers().stream()
          .filter(follower -> asksFollowers && follower.responsive()).map(FollowerStatus::nodeId)
          .filter(nodeId -> membership.getVoterSets().stream().anyMatch(voters -> voters.contains(nodeId))).toList())
          .forEach(follower -> followersById.put(follower.nodeId(), follower));
      listNodeIds().forEach(nodeId -> sendRequest(nodeId, writes, response -> onResponse(nodeId, response)));
    }

    private Stream<Integer> listNodeIds() {
      return Stream.concat(Stream.of(replica.getNodeId()), followersById.keySet().stream());
    }

    private void sendRequest(int nodeId, boolean writes, Consumer<Response> onResponse) {
      var request = new ReadStoreMarkers(replica.getLogId(), uri, requiredId, writes);
      NodeInfo follower = followersById.get(nodeId);
      // The timeout grows, so that a store of any speed succeeds in the end.
      Duration timeout = BASE_TIMEOUT.multipliedBy(Math.min(1 + failureCount / 2, MAX_TIMEOUT_FACTOR));
      if (follower != null) {
        replica.callPeer(follower, request, List.of(), timeout, (response, _) -> onResponse.accept(response));
        return;
      }
      AtomicBoolean isAnswered = new AtomicBoolean();
      Consumer<Response> onFirstResponse = response -> {
        if (!isAnswered.getAndSet(true)) {
          onResponse.accept(response);
        }
      };
      replica.scheduleTask(timeout.toNanos(), () -> onFirstResponse.accept(
          replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE, uri + " has not answered in time")));
      readMarkers(archive, request, response -> {
        if (!isCurrent.getAsBoolean() || !needsInheritedObjects() || !(response instanceof StoreMarkers markers)) {
          onFirstResponse.accept(response);
          return;
        }
        archive.runOnTree(ArchiveTree::checkStore, _ -> onFirstResponse.accept(response),
            failure -> {
              incompleteStoreIds = markers.storeIds();
              onFirstResponse.accept(failure);
            });
      });
    }

    /** A restored log accepts only a store that holds what it was restored from. */
    private boolean needsInheritedObjects() {
      return requiredId == 0 && !archive.findState().orElseThrow().roots().isEmpty();
    }

    private void onResponse(int nodeId, Response response) {
      if (ended || !isCurrent.getAsBoolean()) {
        return;
      }
      if (response instanceof StoreMarkers markers) {
        markersByNodeId.put(nodeId, markers);
      } else {
        failuresByNodeId.put(nodeId, (Failure) response);
      }
      Optional<Long> foundId = listSharedIds().filter(id -> hasMarker(replica.getNodeId(), id)).findFirst();
      ended = foundId.isPresent() || markersByNodeId.size() + failuresByNodeId.size() > followersById.size();
      if (foundId.isPresent()) {
        failureCount = 0;
        leaderFailureCount = 0;
        onFound.accept(foundId.get());
      } else if (ended) {
        listSharedIds().findFirst().ifPresentOrElse(this::handOver, this::createMarker);
      }
    }

    /** Returns the acceptable stores whose markers a majority has read. That of the log's state comes first. */
    private Stream<Long> listSharedIds() {
      List<Long> knownIds = listKnownIds();
      return Stream.concat(Stream.of(archive.findState().orElseThrow().storeId()),
          markersByNodeId.values().stream().flatMap(markers -> markers.storeIds().stream())).distinct()
          .filter(id -> (knownIds.isEmpty() || knownIds.contains(id)) && isQuorum(nodeId -> hasMarker(nodeId, id)));
    }

    /** Returns the stores to which the voters' other logs have archived under this URI. */
    private List<Long> listKnownIds() {
      return markersByNodeId.values().stream().map(StoreMarkers::knownStoreId).filter(id -> requiredId == 0 && id != 0)
          .toList();
    }

    private boolean hasMarker(int nodeId, long storeId) {
      StoreMarkers markers = markersByNodeId.get(nodeId);
      return markers != null && markers.storeIds().contains(storeId);
    }

    private boolean isQuorum(IntPredicate isCounted) {
      return asksFollowers ? membership.isQuorum(isCounted) : isCounted.test(replica.getNodeId());
    }

    private void handOver(long storeId) {
      if (!incompleteStoreIds.contains(storeId) && ++leaderFailureCount >= MIN_HANDOVER_FAILURE_COUNT) {
        for (int nodeId : followersById.keySet()) {
          if (hasMarker(nodeId, storeId)
              && replica.getRaft().getLeadership().requestTransfer(LeadershipReason.STORE_UNREACHABLE, nodeId)) {
            break;
          }
        }
      }
      fail("a majority of its voters reads a store that this node does not");
    }

    /** One voter at a time creates a marker with an id of its own, so only nodes that share a store agree on one. */
    private void createMarker() {
      leaderFailureCount = 0;
      List<Integer> creatorIds = listNodeIds().filter(nodeId -> Optional.ofNullable(markersByNodeId.get(nodeId))
          .filter(markers -> markers.storeIds().isEmpty()).isPresent()).toList();
      if (!listKnownIds().isEmpty()) {
        fail("the marker of the store that other logs use is missing on most voters, so that store was emptied or "
            + "replaced, or is not mounted");
      } else if (creatorIds.isEmpty() || creationCount > followersById.size()
          || !isQuorum(markersByNodeId::containsKey)
          || needsInheritedObjects() && !markersByNodeId.containsKey(replica.getNodeId())) {
        fail("no store is shared by a majority of its voters; mount the same one on every node");
      } else {
        sendRequest(creatorIds.get(failureCount % creatorIds.size()), true, response -> {
          if (response instanceof Failure failure) {
            failureCount++;
            onFailure.accept(failure);
          } else if (isCurrent.getAsBoolean()) {
            new Round(requiredId, creationCount + 1, onFound, onFailure).start(false);
          }
        });
      }
    }

    /** Reports the error of a read if there is one, and otherwise {@code problem}. */
    private void fail(String problem) {
      failureCount++;
      onFailure.accept(listNodeIds().flatMap(nodeId -> Stream.ofNullable(failuresByNodeId.get(nodeId))).findFirst()
          .orElseGet(() -> replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE, uri + ": " + problem)));
    }
  }
}
