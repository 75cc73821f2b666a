package io.tidemark.http.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Identity;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OffsetReadsTest {
  private static final OffsetReads.ReaderKey READER = new OffsetReads.ReaderKey("orders", Identity.ofUser("indexer"));

  private final OffsetReads reads = new OffsetReads();

  @Test
  void coversEveryConsumerOfALogThatReadsAgain() {
    List<OffsetReads.Fence> fences = IntStream.range(0, 4096)
        .mapToObj(index -> new OffsetReads.Fence("consumer-" + index, 1, 10, Optional.empty())).toList();
    fences.forEach(fence -> reads.findCoveredEndOffset(READER, fence, _ -> true));

    reads.recordDelivery(READER, new OffsetReads.Range(10, 100, "present"));

    assertThat(fences.stream().map(fence -> reads.findCoveredEndOffset(READER, fence, _ -> true)).distinct())
        .containsExactly(100L);
  }

  @Test
  void coversOnlyWhatFollowsTheKeptRecordsInThePresentHistory() {
    reads.recordDelivery(READER, new OffsetReads.Range(50, 200, "discarded"));
    reads.recordDelivery(READER, new OffsetReads.Range(200, 250, "present"));
    reads.recordDelivery(new OffsetReads.ReaderKey("orders", Identity.ofUser("other")),
        new OffsetReads.Range(0, 250, "present"));
    assertThat(findCoveredEndOffset(1, Optional.of(100L))).isEqualTo(100);

    reads.recordDelivery(READER, new OffsetReads.Range(90, 200, "present"));

    assertThat(findCoveredEndOffset(1, Optional.of(100L))).isEqualTo(250);
  }

  @Test
  void followsAReaderThatCatchesUpAfterAPowerLossUntilATakeover() {
    reads.recordDelivery(READER, new OffsetReads.Range(100, 120, "present"));
    assertThat(findCoveredEndOffset(1, Optional.of(100L))).isEqualTo(120);

    reads.recordDelivery(READER, new OffsetReads.Range(120, 140, "present"));

    assertThat(findCoveredEndOffset(1, Optional.empty())).isEqualTo(140);
    assertThat(findCoveredEndOffset(2, Optional.empty())).isEqualTo(50);
  }

  private long findCoveredEndOffset(long epoch, Optional<Long> keptEndOffset) {
    return reads.findCoveredEndOffset(READER, new OffsetReads.Fence("index", epoch, 50, keptEndOffset),
        range -> range.history().equals("present"));
  }
}
