package io.tidemark.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.consensus.ActivationPayload;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.codec.Codec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeaderEpochIndexTest {
  private LeaderEpochIndex history = new LeaderEpochIndex(List.of());
  private long term;
  private long minTimeMillis;

  @Test
  void detectsRestoreAfterItsLeadershipsAreForgotten() {
    long keptId = startTerm(0, false);
    List<LeaderEpochIndex.Term> backup = history.listTerms();
    long discardedId = startTerm(150, false);
    history = new LeaderEpochIndex(backup);
    startTerm(100, true);
    long currentId = startTerm(100, false);
    for (int count = 0; count < 300; count++) {
      startTerm(300 + count, false);
    }
    history = new LeaderEpochIndex(history.listTerms());

    assertThat(history.findLeaderEpochId(200)).isEqualTo(LeaderEpochIndex.UNKNOWN);
    assertThat(history.hasDiverged(200, discardedId)).isTrue();
    assertThat(history.hasDiverged(101, keptId)).isTrue();
    assertThat(history.hasDiverged(100, keptId)).isFalse();
    assertThat(history.hasDiverged(200, currentId)).isFalse();
    assertThat(history.hasDiverged(200, LeaderEpochIndex.UNKNOWN)).isFalse();
  }

  @Test
  void detectsRestoreOfLongerBackupAfterItsLeadershipsAreForgotten() {
    long keptId = startTerm(0, false);
    List<LeaderEpochIndex.Term> backup = history.listTerms();
    long discardedId = startTerm(100, true);
    history = new LeaderEpochIndex(backup);
    startTerm(200, true);
    long currentId = startTerm(200, true);
    for (int count = 0; count < 300; count++) {
      startTerm(300 + count, false);
    }
    history = new LeaderEpochIndex(history.listTerms());

    assertThat(history.hasDiverged(150, discardedId)).isTrue();
    assertThat(history.hasDiverged(150, keptId)).isFalse();
    assertThat(history.hasDiverged(150, currentId)).isFalse();
  }

  /** A known issue: all ids have the same time until the clocks reach the log's highest one. */
  @Test
  void expectedToFailDetectsAForgottenRestoreAfterTheClocksWereAhead() {
    minTimeMillis = ((1L << 31) + 86_400) * 1000;
    long keptId = startTerm(0, false);
    startTerm(100, true);
    for (int count = 0; count < 300; count++) {
      startTerm(300 + count, false);
    }

    assertThatThrownBy(() -> assertThat(history.hasDiverged(101, keptId)).isTrue()).isInstanceOf(AssertionError.class);
  }

  private long startTerm(long firstOffset, boolean mayFollowRestore) {
    term++;
    ByteBuf frame = Unpooled.buffer().writeZero(EntryHeader.BYTES);
    Codec.of(ActivationPayload.class).write(frame,
        new ActivationPayload(List.of(), Map.of(), mayFollowRestore, Optional.empty()));
    // The times cross 2^31 seconds between the second and the third term.
    long timeMillis = ((1L << 31) - 3 + term) * 1000;
    return history.applyTermStart(Entry.seal(new EntryHeader(EntryType.TERM_START, false, term, term, term - 1,
        firstOffset, 0, 0, timeMillis, frame.writerIndex() - EntryHeader.BYTES), frame), minTimeMillis);
  }
}
