package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SnapshotCatalogTest {
  /** Every replica runs this on its event loop for most commands, and again for each one that it replays. */
  @Test
  void findsPinnedSnapshotsInOnePassOverTheConsumers() {
    List<SnapshotInfo> snapshots = LongStream.range(0, 50)
        .mapToObj(offset -> new SnapshotInfo(offset + 1, SnapshotInfo.Form.STORED, "ledger", offset, 1, "", "", 0, ""))
        .toList();
    var checkpoint = new ConsumerRecord.Progress(7, 50, 0);
    AtomicInteger visitCount = new AtomicInteger();
    List<ConsumerRecord> consumers = new AbstractList<>() {
      @Override
      public ConsumerRecord get(int index) {
        visitCount.incrementAndGet();
        return new ConsumerRecord("consumer-" + index, 100, true, "", "", 0, checkpoint, checkpoint, checkpoint,
            Optional.empty(), 0, Optional.empty(), Optional.empty(), RecordFilter.ALL);
      }

      @Override
      public int size() {
        return 20;
      }
    };

    List<SnapshotInfo> essential =
        new SnapshotCatalog(new SnapshotCatalog.Image(snapshots, List.of())).listPinned(consumers, FormatVersion.V2);

    assertThat(essential).extracting(SnapshotInfo::offset).containsExactly(49L, 7L);
    assertThat(visitCount).hasValue(consumers.size());
  }
}
