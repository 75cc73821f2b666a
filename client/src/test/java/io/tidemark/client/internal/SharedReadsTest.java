package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private static final SharedReads.LogKey KEY = new SharedReads.LogKey("uuid", false, 1);
  private static final int RECORD_BYTES = 1_000;

  private final class Reader implements SharedReads.Listener {
    final List<String> events = new ArrayList<>();
    final SharedReads.Member member;

    Reader(SharedReads.LogKey key) {
      member = reads.addMember(key, this, reads.drawSequence());
    }

    void deliverUpTo(long endOffset, long attemptSequence, boolean canLend) {
      reads.recordDelivery(member, new SharedReads.Delivery(Unpooled.EMPTY_BUFFER, 0, endOffset, 1, 1, endOffset),
          attemptSequence, canLend);
    }

    boolean borrowAt(long offset) {
      deliverUpTo(offset, reads.drawSequence(), true);
      return reads.startBorrowing(member, RECORD_BYTES);
    }

    @Override
    public boolean offerDelivery(SharedReads.Delivery delivery) {
      return events.add("up to " + delivery.endOffset());
    }

    @Override
    public void onLoanEnded() {
      events.add("ended");
    }

    @Override
    public void requestNewAttempt() {
      events.add("new attempt");
    }
  }

  private final SharedReads reads = new SharedReads();
  private final Reader first = new Reader(KEY);
  private final Reader second = new Reader(KEY);

  @Test
  void lendsOnlyToAReaderThatIsSlightlyAhead() {
    assertThat(first.borrowAt(100)).isFalse();

    assertThat(second.borrowAt(99)).isFalse();
    assertThat(second.borrowAt(100_000)).isFalse();
    assertThat(second.borrowAt(1_000)).isTrue();
    assertThat(first.borrowAt(1_000)).as("a cycle").isFalse();
  }

  @Test
  void lendsNothingAcrossLogsClustersOrTls() {
    List<Reader> others = List.of(new Reader(new SharedReads.LogKey("uuid", false, 2)),
        new Reader(new SharedReads.LogKey("other", false, 1)), new Reader(new SharedReads.LogKey("uuid", true, 1)));
    first.borrowAt(100);

    assertThat(others).noneMatch(other -> other.borrowAt(100));
  }

  @Test
  void lendsNoAnswerToARequestFromBeforeTheBorrowerOpened() {
    first.deliverUpTo(100, reads.drawSequence(), true);
    Reader later = new Reader(KEY);

    assertThat(later.borrowAt(100)).isFalse();
    assertThat(first.events).containsExactly("new attempt");

    first.deliverUpTo(100, reads.drawSequence(), true);
    assertThat(later.borrowAt(100)).isTrue();
  }

  @Test
  void movesBorrowersWithTheirLenderAndReplacesASlowOne() {
    Reader third = new Reader(KEY);
    second.borrowAt(200);
    assertThat(third.borrowAt(300)).isTrue();
    first.borrowAt(100);
    assertThat(reads.startBorrowing(second.member, RECORD_BYTES)).isTrue();

    first.deliverUpTo(400, reads.drawSequence(), true);
    first.deliverUpTo(500, reads.drawSequence(), false);
    second.deliverUpTo(600, reads.drawSequence(), true);

    assertThat(second.events).containsExactly("up to 400", "ended");
    assertThat(third.events).containsExactly("up to 400", "up to 600");
    assertThat(reads.startBorrowing(second.member, RECORD_BYTES)).isFalse();
  }
}
