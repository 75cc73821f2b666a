package io.tidemark.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.consensus.ActivationPayload;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.LeaderEpoch;
import io.tidemark.protocol.model.LostRanges;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderEpochIndexTest {
  private static final long FUTURE_TIME_MILLIS = ((1L << 31) + 86_400) * 1000;

  private LeaderEpochIndex history = new LeaderEpochIndex(List.of());
  private long term;
  private long minTimeMillis;
  private int formatVersion = FormatVersion.V3;

  @Test
  void detectsRestoreAfterItsLeadershipsAreForgotten() {
    long keptId = startTerm(0, false);
    List<LeaderEpoch> backup = history.listTerms();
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
    List<LeaderEpoch> backup = history.listTerms();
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

  /** All ids have the same time until the clocks reach the log's highest one. */
  @Test
  void detectsForgottenRestoreAfterClocksWereAhead() {
    minTimeMillis = FUTURE_TIME_MILLIS;
    long keptId = startTerm(0, false);
    long discardedId = startDiscardedTerm(150);
    long currentId = startTerm(100, true);
    startTerms(300, 300);

    assertThat(history.hasDiverged(101, keptId)).isTrue();
    assertThat(history.hasDiverged(200, discardedId)).isTrue();
    assertThat(history.hasDiverged(100, keptId)).isFalse();
    assertThat(history.hasDiverged(200, currentId)).isFalse();
    assertThat(history.hasDiverged(200, history.findLeaderEpochId(500))).isFalse();
  }

  @Test
  void refusesFutureIdAboveForgottenPossibleRestore() {
    startTerm(0, false);
    minTimeMillis = FUTURE_TIME_MILLIS;
    long discardedId = startDiscardedTerm(150);
    minTimeMillis = 0;
    startTerm(100, true);
    startTerms(300, 300);

    assertThat(history.hasDiverged(200, discardedId)).isTrue();
  }

  @Test
  void acceptsForgottenLeadershipFromSameSecondAsPowerLoss() {
    startTerm(0, false);
    minTimeMillis = ((1L << 31) + 10) * 1000;
    startTerm(100, true);
    long currentId = startTerm(150, false);
    startTerms(300, 300);

    assertThat(history.hasDiverged(200, currentId)).isFalse();
  }

  /** The discarded history continues one that began with a power loss, or with the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsUnrecordedRestoreAfterClocksCaughtUp(boolean hadPowerLoss) {
    formatVersion = FormatVersion.V4;
    long keptId = startTerm(0, hadPowerLoss);
    minTimeMillis = ((1L << 31) + 10) * 1000;
    long discardedId = startDiscardedTerm(150);
    minTimeMillis = 0;
    startTerm(100, true);
    long currentId = startTerm(150, false);
    startTerm(250, true);
    long laterId = startTerm(260, false);
    startTerms(300, 300);

    assertThat(history.hasDiverged(200, discardedId)).isTrue();
    assertThat(history.hasDiverged(100, keptId)).isFalse();
    assertThat(history.hasDiverged(200, currentId)).isFalse();
    assertThat(history.hasDiverged(200, laterId)).isFalse();
    assertThat(history.hasDiverged(270, laterId)).isFalse();
  }

  /** The log was idle since its upgrade, or its backup has format 3. */
  @Test
  void detectsUnrecordedRestoreOfLogThatIsRaisedBeforeItsNextRecord() {
    long keptId = startTerm(0, false);
    minTimeMillis = ((1L << 31) + 10) * 1000;
    long discardedId = startDiscardedTerm(150);
    minTimeMillis = 0;
    startTerm(100, true);
    startTerm(100, false);
    history.applyUpgrade(100);
    formatVersion = FormatVersion.V4;
    long currentId = history.findLeaderEpochId(101);
    long laterId = startTerm(250, false);
    startTerms(300, 300);

    assertThat(history.hasDiverged(200, discardedId)).isTrue();
    assertThat(history.hasDiverged(100, keptId)).isFalse();
    assertThat(history.hasDiverged(200, currentId)).isFalse();
    assertThat(history.hasDiverged(260, laterId)).isFalse();
  }

  /** A known issue: a restore before format 4 is judged by times, and the clocks have passed this one. */
  @Test
  void expectedToFailInFormat3DetectsUnrecordedRestoreAfterClocksCaughtUp() {
    startTerm(0, false);
    minTimeMillis = ((1L << 31) + 10) * 1000;
    long discardedId = startDiscardedTerm(150);
    minTimeMillis = 0;
    startTerm(100, true);
    startTerms(300, 300);

    assertThatThrownBy(() -> assertThat(history.hasDiverged(200, discardedId)).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  /** The time of {@code discardedId} lies among those of the leaderships after the restore. */
  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void refusesDiscardedIdOnBothSidesOfKnownRestore(int termCount) {
    long keptId = startTerm(0, false);
    minTimeMillis = ((1L << 31) + 10) * 1000;
    long discardedId = startDiscardedTerm(50);
    minTimeMillis = 0;
    startRestoredTerm(100);
    startTerms(300, termCount);

    assertThat(history.hasDiverged(200, discardedId)).isTrue();
    assertThat(history.hasDiverged(80, discardedId)).isTrue();
    assertThat(history.hasDiverged(101, keptId)).isTrue();
    assertThat(history.hasDiverged(100, keptId)).isFalse();
  }

  @Test
  void acceptsOldReadersAboveKnownRestore() {
    minTimeMillis = FUTURE_TIME_MILLIS;
    startTerm(0, false);
    startRestoredTerm(100);
    long storedId = startTerm(150, false);
    startTerms(300, 4000);
    assertThat(history.hasDiverged(200, storedId)).isFalse();

    startTerms(5000, 300);
    assertThat(history.hasDiverged(200, storedId)).as("an id that cannot be verified").isTrue();
    long laterId = history.findLeaderEpochId(200);
    startTerms(6000, 3000);
    assertThat(laterId).isNotEqualTo(LeaderEpochIndex.UNKNOWN);
    assertThat(history.hasDiverged(200, laterId)).isFalse();
    assertThat(history.listTerms()).as("4,096 ids and the restore").hasSize(4097);
  }

  /** Starts {@code termCount} terms of one record each, and reloads the index from its stored form. */
  private void startTerms(long firstOffset, int termCount) {
    for (int count = 0; count < termCount; count++) {
      startTerm(firstOffset + count, false);
    }
    history = new LeaderEpochIndex(history.listTerms(), history.findRestoredEndOffset(), LostRanges.NONE);
  }

  private long startDiscardedTerm(long firstOffset) {
    List<LeaderEpoch> backup = history.listTerms();
    long discardedId = startTerm(firstOffset, false);
    history = new LeaderEpochIndex(backup);
    return discardedId;
  }

  private void startRestoredTerm(long firstOffset) {
    startTerm(firstOffset,
        new ActivationPayload(List.of(), Map.of(), true, Optional.empty(), true, Optional.empty(), true, false,
            Optional.empty()));
  }

  private long startTerm(long firstOffset, boolean mayFollowRestore) {
    return startTerm(firstOffset, new ActivationPayload(List.of(), Map.of(), mayFollowRestore, Optional.empty()));
  }

  private long startTerm(long firstOffset, ActivationPayload payload) {
    term++;
    ByteBuf frame = Unpooled.buffer().writeZero(EntryHeader.BYTES);
    Codec.of(ActivationPayload.class).write(frame, payload);
    // The times cross 2^31 seconds between the second and the third term.
    long timeMillis = ((1L << 31) - 3 + term) * 1000;
    return history.applyTermStart(Entry.seal(new EntryHeader(EntryType.TERM_START, false, term, term, term - 1,
        firstOffset, 0, 0, timeMillis, frame.writerIndex() - EntryHeader.BYTES), frame), minTimeMillis, formatVersion);
  }
}
