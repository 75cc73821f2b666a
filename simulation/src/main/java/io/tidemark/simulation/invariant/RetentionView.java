package io.tidemark.simulation.invariant;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.retention.AppendTimes;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.core.retention.LogExtent;
import io.tidemark.core.retention.RetentionExplainer;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.SnapshotInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The part of a log's retention state that must be the same on every replica that has applied the same commands. */
public record RetentionView(long floorOffset, List<ConsumerView> consumers, List<SnapshotInfo> snapshots,
    List<String> requiredKinds, Set<String> requiredBlobNames, long decisionCount, int formatVersion,
    Optional<ArchiveState> archive) {
  /** A consumer, without the estimates that differ between replicas. */
  public record ConsumerView(String name, long checkpointOffset, long epoch, boolean evictable, String snapshotKind,
      long evictionDecisionId) {
    public boolean isRegistered() {
      return evictionDecisionId == 0;
    }
  }

  static RetentionView createEmpty(long firstOffset) {
    return new RetentionView(firstOffset, List.of(), List.of(), List.of(), Set.of(), 0, FormatVersion.V1,
        Optional.empty());
  }

  static RetentionView capture(Replica replica) {
    RetentionState state = replica.getRetention();
    RaftReplica raft = replica.getRaft();
    LogExtent extent = new LogExtent(raft.getSegments(), raft.getWatermarks().getVisible().tail(),
        replica.getRetention().getLostRanges());
    var explainer = new RetentionExplainer(state, extent, new AppendTimes(), 0, 0);
    List<ConsumerView> consumers = explainer.listConsumers().stream()
        .map(consumer -> new ConsumerView(consumer.name(), consumer.checkpointOffset(), consumer.epoch(),
            consumer.evictable(), consumer.snapshotKind(), consumer.evictionDecisionId()))
        .toList();
    DecisionLog decisions = state.getDecisions();
    return new RetentionView(state.getFloor().offset(), consumers, state.getSnapshots().listSnapshots(),
        state.getSettings().snapshotKinds(), state.getRequiredBlobNames(),
        decisions.getNextPageIndex() * DecisionLog.DECISIONS_PER_PAGE + decisions.listRecent().size(),
        state.getFormatVersion(), state.findArchive());
  }

  public long getLocalFloorOffset() {
    return Math.max(floorOffset, archive.map(ArchiveState::localFloorOffset).orElse(0L));
  }

  /** Returns the file of a blob, relative to the directory of its replica. */
  static Path getBlobFile(String blobName) {
    return Path.of("blobs", blobName + ".blob");
  }

  /** Returns the files of the stored snapshots and sealed decision pages, relative to a replica's directory. */
  public List<Path> listBlobFiles() {
    return requiredBlobNames.stream().map(RetentionView::getBlobFile).toList();
  }

  public Optional<ConsumerView> findConsumer(String name) {
    return consumers.stream().filter(consumer -> consumer.name().equals(name)).findAny();
  }
}
