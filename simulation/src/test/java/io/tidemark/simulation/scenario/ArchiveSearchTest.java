package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.ArchiveTree;
import io.tidemark.archive.SliceCache;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Searches in the index of an archive. */
class ArchiveSearchTest extends Scenario {
  @Test
  void lookupByTimePassesABlockWhoseMatchesARestoreHasDiscarded() {
    updateSettings(Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "3s"));
    producer.appendRecord();
    awaitArchive();
    producer.appendRecord();
    long restoredIndex = getCommittedLog().getCommitIndex();
    cluster.runFor(Duration.ofMillis(500));
    long timeMillis = nodeA.findReplica(logId).orElseThrow().getTimeMillis();
    producer.appendRecord();
    awaitArchive();
    producer.appendRecord();
    awaitArchive();
    ArchiveRange limit = new ArchiveRange(0, restoredIndex, 0, 2, 0, 0);
    List<ArchiveRef> roots = getArchive().roots().stream()
        .map(root -> root.range().firstIndex() <= restoredIndex ? root.limitTo(limit) : root).toList();

    var found = new ArchiveTree(cluster.getObjectStore().getDirectView(), new SliceCache(1 << 20), roots).searchBlocks(
        range -> range.maxTimeMillis() >= timeMillis, entry -> Optional.of(entry.header())
            .filter(header -> header.recordCount() > 0 && header.timeMillis() >= timeMillis));

    assertThat(found.join().orElseThrow().firstOffset()).isEqualTo(3);
  }

  private void awaitArchive() {
    runUntil("the upload of all records",
        () -> getArchive().archived().offset() == getCommittedLog().getCommitOffset());
  }

  private ArchiveState getArchive() {
    return getCommittedLog().getRetention().archive().orElseThrow();
  }
}
