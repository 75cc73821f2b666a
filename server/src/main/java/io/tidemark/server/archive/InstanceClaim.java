package io.tidemark.server.archive;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveTree;
import io.tidemark.archive.InheritedObjects;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.ManifestWriter;
import io.tidemark.archive.Pins;
import io.tidemark.archive.RestorePoint;
import io.tidemark.archive.Retirement;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.server.service.PolicyInheritance;
import io.tidemark.server.service.ReplicaAccess;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a leadership may write to the log's instance of the archive. A restored disk or a copy of the cluster
 * has the same instance name, and looks to itself like a power loss. The instance is continued only if the log contains
 * the entries of its newest manifest, and has the same generation or runs on the hosts that wrote it. Otherwise the log
 * forks: it continues in a new instance, which pins the objects that it inherits.
 */
final class InstanceClaim {
  private static final Logger LOGGER = LoggerFactory.getLogger(InstanceClaim.class);

  private static final long MAX_FORK_EPOCH = 1L << 53;

  /** The coordinator's way to commit a command within its term. */
  interface Proposer {
    void proposeCommit(LeaderCommand command, Runnable onCommitted);
  }

  private final ArchiveAccess archive;
  private final ReplicaAccess replica;
  private final ArchiveKeys keys;
  private final BooleanSupplier isCurrent;
  private final Proposer proposer;
  private final Runnable onClaimed;
  private final Consumer<Failure> onFailure;
  private final VoterHosts hosts;
  private List<ManifestWriter.ManifestId> replaced = List.of();
  private boolean beganByTrust;
  private boolean hasManifest;
  private long storedIndex;

  InstanceClaim(ArchiveAccess archive, BooleanSupplier isCurrent, Proposer proposer, Runnable onClaimed,
      Consumer<Failure> onFailure) {
    this.archive = archive;
    this.isCurrent = isCurrent;
    this.proposer = proposer;
    this.onClaimed = () -> excludeOtherWriters(onClaimed);
    this.onFailure = onFailure;
    replica = archive.replica();
    keys = archive.getKeys();
    hosts = new VoterHosts(archive);
  }

  /** Calls {@code onClaimed} or {@code onFailure}, or commits a fork, which ends the coordinator. */
  void claimInstance() {
    hasManifest = true;
    var _ = hosts.queryVoters();
    runOnTree(tree -> Manifest.readNewest(tree.store(), keys), newest -> newest.ifPresentOrElse(this::checkManifest,
        () -> runOnTree(tree -> Retirement.isRetired(tree.store(), keys), isRetired -> {
          if (isRetired) {
            forkInstance("it is retired");
          } else {
            hasManifest = false;
            beganByTrust = getLastTrustIndex() > getState().archived().index();
            requireCurrentStore(0, () -> inspectOtherInstances(!getState().pinKey().isEmpty()));
          }
        }, onFailure)), this::checkManifestTerm);
  }

  /** The name of a damaged manifest still shows the term that wrote it. */
  private void checkManifestTerm(Failure failure) {
    if (failure.code() != ErrorCode.CORRUPT_DATA) {
      onFailure.accept(failure);
      return;
    }
    storedIndex = replica.getVisibleTail().getIndex();
    runOnTree(tree -> Manifest.listNames(tree.store(), keys, ""), names -> onUnreadableManifest(failure,
        getGenerationId() == 0 || !names.isEmpty() && archive.createOwnTermCheck().test(names.getLast().first())),
        onFailure);
  }

  /** Returns the last index of the manifest that was the newest at the claim, or 0. */
  long getStoredIndex() {
    return storedIndex;
  }

  /** Runs {@code onChanged} if the next manifest would name other hosts than now. */
  void refreshHosts(Runnable onChanged) {
    hosts.refreshIds(guardStep(onChanged));
  }

  /** Returns the writer of the next manifest. Nodes of format 3 report no host, so until the upgrade there is none. */
  Optional<ManifestWriter> describeWriter() {
    var _ = hosts.queryVoters();
    return hasFormat4()
        ? Optional.of(new ManifestWriter(getGenerationId(), hosts.getIdsByNodeId(), getState().pinKey(), replaced,
            beganByTrust))
        : Optional.empty();
  }

  /** Moves the log to a new instance, because {@code reason} holds for the present one. */
  void forkInstance(String reason) {
    if (!hasFormat4()) {
      fail("instance " + keys.instance() + " of its archive cannot be continued, because " + reason
          + "; it gets a new one once every node is upgraded");
      return;
    }
    ArchiveState state = getState();
    long epoch = archive.random().nextLong(ArchiveKeys.MIN_FORK_EPOCH, MAX_FORK_EPOCH);
    // A deposed leader also finds a manifest that it does not know, so nothing is stored before the commit.
    proposer.proposeCommit(new LeaderCommand.ForkArchive(state.epoch(), state.archived().index(), epoch,
        state.roots().isEmpty() ? "" : Pins.formatKey(keys, state.roots(), epoch)), () -> {});
    LOGGER.warn("log {}: it proposes to leave instance {} of its archive, because {}", keys.logName(), keys.instance(),
        reason);
  }

  private void checkManifest(Manifest newest) {
    boolean isSameGeneration = newest.isOfGeneration(getGenerationId());
    long lastIndex = newest.getRange().lastIndex();
    storedIndex = lastIndex;
    ArchiveState state = getState();
    if (newest.roots().equals(state.roots()) || isSameGeneration && lastIndex < state.archived().index()) {
      // An older manifest of this generation shows an older copy of the store, which each upload then reports.
      checkHosts(newest);
    } else if (lastIndex < state.archived().index()) {
      requireCurrentStore(newest.floorOffset(), () -> forkInstance("another history has written to it"));
    } else if (lastIndex > replica.getVisibleTail().getIndex() || lastIndex == state.archived().index()) {
      forkInstance("another history has written to it");
    } else {
      compareLastEntry(newest, isSameGeneration);
    }
  }

  /**
   * Runs {@code next} unless the store is an older copy, which lacks both the instance's last manifest and its last
   * root. Another history deletes that root only after a cut, which {@code manifestFloorOffset} would show.
   */
  private void requireCurrentStore(long manifestFloorOffset, Runnable next) {
    ArchiveState state = getState();
    if (state.roots().isEmpty() || !state.roots().getLast().slice().key().startsWith(keys.getEntryDirectory())
        || manifestFloorOffset >= state.archived().offset()
            && manifestFloorOffset > archive.getView().getReadableOffset()) {
      next.run();
      return;
    }
    runOnTree(ArchiveTree::checkStore, _ -> next.run(),
        failure -> fail(failure.message() + "; the store may be an older copy of the archive"));
  }

  /** An earlier leader may have stored a manifest without committing it. */
  private void compareLastEntry(Manifest newest, boolean isSameGeneration) {
    runOnTree(tree -> newest.readLastEntry(tree.store(), tree.cache()), archived -> replica.getRaft()
        .readVisibleEntries(new ReadTarget(ReadTarget.Key.INDEX, archived.getIndex()), 1, entries -> {
          boolean isContained =
              entries.isEmpty() ? isSameGeneration : ByteBufUtil.equals(entries.getFirst().frame(), archived.frame());
          replica.scheduleTask(0, guardStep(isContained
              ? () -> checkHosts(newest)
              : () -> forkInstance("another history has written to it")));
        }), failure -> onUnreadableManifest(failure, isSameGeneration));
  }

  private void checkHosts(Manifest newest) {
    if (newest.isOfGeneration(getGenerationId())) {
      continueAfter(newest, newest.writer().isEmpty());
      return;
    }
    awaitHosts(() -> {
      if (hosts.includesWriterOf(newest)) {
        continueAfter(newest, true);
      } else if (hosts.hasQuorum() || !hasFormat4()) {
        forkInstance("other hosts wrote it, and may still run");
      } else {
        fail("most voters have not reported their hosts");
      }
    });
  }

  private void continueAfter(Manifest newest, boolean inspectsOthers) {
    newest.writer().ifPresent(hosts::inheritIds);
    replaced = newest.listReplaced();
    beganByTrust = newest.beganByTrust();
    if (inspectsOthers) {
      inspectOtherInstances(false);
    } else {
      onClaimed.run();
    }
  }

  /** Without a manifest, nothing else would keep a copy of the cluster from starting the same instance at once. */
  private void excludeOtherWriters(Runnable next) {
    if (hasManifest || !hasFormat4()) {
      next.run();
      return;
    }
    awaitHosts(() -> {
      if (!hosts.hasQuorum()) {
        fail("most voters have not reported their hosts");
        return;
      }
      ManifestWriter writer = describeWriter().orElseThrow();
      runOnTree(tree -> writer.claimInstance(tree.store(), keys), others -> {
        if (others.stream().allMatch(hosts::includesWriter)) {
          next.run();
        } else {
          forkInstance("other hosts have claimed it");
        }
      }, onFailure);
    });
  }

  /** Damage must not stop the uploads. {@code isOwn} tells whether only this history can have written the manifest. */
  private void onUnreadableManifest(Failure failure, boolean isOwn) {
    if (failure.code() != ErrorCode.CORRUPT_DATA) {
      onFailure.accept(failure);
    } else if (isOwn) {
      // The damaged manifest no longer shows whether the trust preceded the instance.
      beganByTrust = getLastTrustIndex() > 0;
      inspectOtherInstances(false);
    } else {
      forkInstance(failure.message());
    }
  }

  /** The pin precedes the read of the other floors, so no sweep that begins later deletes an inherited object. */
  private void inspectOtherInstances(boolean storesPin) {
    String pinKey = getState().pinKey();
    runOnTree(tree -> (storesPin ? tree.store().putObject(pinKey, List.of(new byte[1]))
        .thenCompose(_ -> Retirement.restorePins(tree, getSource(pinKey), pinKey))
        : CompletableFuture.completedFuture(null)).thenCompose(_ -> Manifest.readOthers(tree.store(), keys)),
        others -> recordReplaced(others, storesPin ? () -> reconcileFloor(others) : onClaimed), onFailure);
  }

  /** A host runs one history of a log at a time, so another instance of these hosts has ended. */
  private void recordReplaced(List<Manifest> others, Runnable next) {
    List<Manifest> siblings = others.stream().filter(other -> other.descriptor().logId() == replica.getLogId()
        && other.keys().getClusterId().equals(keys.getClusterId())).toList();
    if (siblings.isEmpty()) {
      next.run();
      return;
    }
    awaitHosts(() -> {
      List<ManifestWriter.ManifestId> earlier = replaced;
      replaced = siblings.stream().filter(other -> earlier.contains(other.getId()) || hosts.includesWriterOf(other))
          .map(Manifest::getId).toList();
      next.run();
    });
  }

  private void reconcileFloor(List<Manifest> others) {
    ArchiveKeys source = getSource(getState().pinKey());
    runOnTree(tree -> Retirement.isRetired(tree.store(), source),
        isRetired -> runOnTree(tree -> Retirement.listReleasedSources(tree, source),
            sources -> findDeletedRecords(others, sources, isRetired), onFailure),
        onFailure);
  }

  private void findDeletedRecords(List<Manifest> others, List<ArchiveKeys> sources, boolean isRetired) {
    long firstOffset = replica.getState().getFirstOffset();
    List<Manifest> related = others.stream().filter(other -> other.descriptor().firstOffset() == firstOffset).toList();

    // A successor deletes the objects of a retired instance by its own indexes, so its floor does not limit them.
    long highestFloorOffset = isRetired ? Long.MAX_VALUE
        : related.stream().mapToLong(Manifest::floorOffset).max().orElse(firstOffset);
    // A sweep may have listed the pins before this fork's was stored, unless it was one of this log's hosts.
    long sweptOffset =
        related.stream().filter(other -> maySweep(other, sources, isRetired) && !hosts.includesWriterOf(other))
            .mapToLong(Manifest::floorOffset).max().orElse(0);
    long floorOffset = archive.getView().getReadableOffset();
    runOnTree(tree -> Retirement.findHighestFloor(tree.store(), keys.logName(), firstOffset).thenCompose(
        retiredOffset -> InheritedObjects.findIntactOffset(tree, floorOffset,
            Math.max(highestFloorOffset, retiredOffset), sweptOffset)),
        found -> found.ifPresentOrElse(this::skipDeletedRecords, onClaimed), onFailure);
  }

  /**
   * Returns whether {@code other} may be deleting inherited objects without an announcement. A successor of the retired
   * first of {@code sources} announces its sweeps, unless it runs release 0.3.0, whose manifests have no writer.
   */
  private static boolean maySweep(Manifest other, List<ArchiveKeys> sources, boolean isRetired) {
    return sources.contains(other.keys()) || isRetired && other.writer().isEmpty()
        && other.descriptor().initialSettings().archiveOrigin().startsWith(sources.getFirst().getRestoreDirectory());
  }

  private static ArchiveKeys getSource(String pinKey) {
    return RestorePoint.parseSource(pinKey).orElseThrow();
  }

  /** A later partition must know every consumer of the log before it evicts them. */
  private void skipDeletedRecords(long intactOffset) {
    new PolicyInheritance(replica).inheritPolicy(problem -> guardStep(() -> problem.ifPresentOrElse(onFailure,
        () -> proposer.proposeCommit(new LeaderCommand.SkipDeletedRecords(getState().epoch(), intactOffset),
            onClaimed)))
        .run());
  }

  private void awaitHosts(Runnable next) {
    hosts.queryVoters().thenRun(() -> replica.scheduleTask(0, guardStep(next)));
  }

  private <T> void runOnTree(Function<ArchiveTree, CompletableFuture<T>> operation, Consumer<T> onSuccess,
      Consumer<Failure> onStepFailure) {
    archive.runOnTree(operation, result -> guardStep(() -> onSuccess.accept(result)).run(),
        failure -> guardStep(() -> onStepFailure.accept(failure)).run());
  }

  private Runnable guardStep(Runnable step) {
    return () -> {
      if (isCurrent.getAsBoolean()) {
        step.run();
      }
    };
  }

  private void fail(String problem) {
    onFailure.accept(replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE, problem));
  }

  private boolean hasFormat4() {
    return replica.context().nodeDirectory().getClusterFormat() >= FormatVersion.V4;
  }

  private long getLastTrustIndex() {
    return replica.getState().getLastTrustIndex();
  }

  private long getGenerationId() {
    return replica.getState().getGenerationId();
  }

  private ArchiveState getState() {
    return archive.findState().orElseThrow();
  }
}
