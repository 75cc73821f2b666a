package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AppendTimesTest {
  private final AppendTimes times = new AppendTimes();

  @Test
  void boundsTheErrorAndTheSizeForBurstsAndPauses() {
    var random = new SplittableRandom(1);
    long[] timesMillis = new long[100_000];
    long nowMillis = 0;
    for (int offset = 0; offset < timesMillis.length; offset++) {
      nowMillis += random.nextInt(1000) == 0 ? random.nextInt(3_600_000) : random.nextInt(200);
      timesMillis[offset] = nowMillis;
      addRecord(offset, nowMillis);
    }

    assertThat(times.getSpanCount()).isLessThan(300);
    for (int offset = 0; offset < timesMillis.length; offset += 7) {
      assertThat(Math.abs(times.findTimeMillis(offset).orElseThrow() - timesMillis[offset]))
          .isLessThanOrEqualTo(Math.max(50, (nowMillis - timesMillis[offset]) / 16 + 1));
    }
  }

  @Test
  void knowsRecordsBeforeAnInstalledCheckpointOnlyFromTheDisk() {
    addRecord(0, 1_000);
    addRecord(10, 9_000);
    assertThat(times.findTimeMillis(5)).isEmpty();

    times.addStoredTime(5, 4_000);
    assertThat(times.findTimeMillis(5)).hasValue(4_000);
    times.retainStoredTimes(Set.of());
    assertThat(times.findTimeMillis(5)).isEmpty();
  }

  private void addRecord(long offset, long timeMillis) {
    times.addEntry(new EntryHeader(EntryType.DATA, false, offset + 1, 1, 1, offset, 1, 0, timeMillis, 0));
  }
}
