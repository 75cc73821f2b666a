package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.read.DiskReadQueue.Policy;
import io.tidemark.server.read.DiskReadQueue.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskReadQueueTest {
  private static final int RECORDS_PER_READ = 100;

  private final DiskReadQueue<Integer> queue = new DiskReadQueue<>();

  @Test
  void oneReadServesEveryReaderThatItCovers() {
    addRequest(0, 10);
    addRequest(1, 10);
    addRequest(2, 109);
    addRequest(3, 110);

    assertThat(queue.startRead(Policy.LOWEST_OFFSET)).map(Request::offset).hasValue(10L);
    assertThat(queue.completeRead(Policy.LOWEST_OFFSET, 110)).extracting(Request::reader).containsExactly(0, 1, 2);
  }

  @Test
  void neverReadsOneOffsetTwiceAtOnceAndAnswersAReadThatFoundNothing() {
    addRequest(0, 10);
    addRequest(1, 10);
    queue.startRead(Policy.LOWEST_OFFSET);

    assertThat(queue.startRead(Policy.LONGEST_WAIT)).isEmpty();
    assertThat(queue.completeRead(Policy.LOWEST_OFFSET, 0)).hasSize(2);
  }

  @Test
  void aReaderFarBehindDoesNotStarveTheOthers() {
    addRequest(0, 0);
    addRequest(1, 1_000_000);

    assertThat(runRound(Long.MAX_VALUE)).containsExactly(0, 1);
  }

  @Test
  void thirtyScatteredReadersCatchUpOnADiskThatReadsOnlyFourTimesTheAppendRate() {
    IntStream.range(0, 30).forEach(reader -> addRequest(reader, 1_013L * reader));
    long endOffset = 40_000;

    for (int round = 0; round < 1_000 && !queue.isEmpty(); round++) {
      runRound(endOffset);
      endOffset += RECORDS_PER_READ / 2;
    }

    assertThat(queue.isEmpty()).isTrue();
  }

  /** Makes one read per policy, and returns the readers that were served. Those below the end ask again. */
  private List<Integer> runRound(long endOffset) {
    List<Integer> servedReaders = new ArrayList<>();
    for (Policy policy : Policy.values()) {
      queue.startRead(policy).ifPresent(chosen -> {
        long readEndOffset = chosen.offset() + RECORDS_PER_READ;
        for (Request<Integer> served : queue.completeRead(policy, readEndOffset)) {
          servedReaders.add(served.reader());
          if (readEndOffset < endOffset) {
            addRequest(served.reader(), readEndOffset);
          }
        }
      });
    }
    return servedReaders;
  }

  private void addRequest(int reader, long offset) {
    queue.addRequest(new Request<>(reader, offset, 1));
  }
}
