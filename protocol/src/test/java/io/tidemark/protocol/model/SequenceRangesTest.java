package io.tidemark.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceRangesTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02, 0.5})
  void boundsEveryStoredNumberAndVouchesForNoSkippedOne(double gapProbability) {
    Random random = new Random(1);
    SequenceRanges history = SequenceRanges.EMPTY;
    Map<Long, Long> offsetsByNumber = new HashMap<>();
    long lastNumber = -1;
    long gapEndNumber = 0;
    long offset = 0;
    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      long firstNumber = lastNumber + (random.nextDouble() < gapProbability ? 3 : 1);
      gapEndNumber = firstNumber == lastNumber + 1 ? gapEndNumber : firstNumber;
      int recordCount = 1 + random.nextInt(3);
      offset += random.nextInt(2);
      history = history.withBatch(lastNumber, new SequenceRanges.Run(firstNumber, firstNumber + recordCount - 1, offset,
          offset + recordCount - 1, recordCount, false, batchIndex % 25 == 0));
      for (int index = 0; index < recordCount; index++) {
        lastNumber = firstNumber + index;
        offsetsByNumber.put(lastNumber, offset++);
      }

      assertThat(history.runs()).hasSizeLessThanOrEqualTo(20);
      SequenceRanges.Run newest = history.findRun(lastNumber).orElseThrow();
      assertThat(newest.getMinOffset(lastNumber)).isEqualTo(newest.getMaxOffset(lastNumber));
      assertThat(history.runs().stream().mapToLong(SequenceRanges.Run::digest).sum()).isEqualTo(offsetsByNumber.size());
      for (long number = 0; number <= lastNumber; number++) {
        SequenceRanges.Run run = history.findRun(number).filter(found -> !found.hasGaps()).orElse(null);
        if (run != null) {
          assertThat(offsetsByNumber.get(number)).isBetween(run.getMinOffset(number), run.getMaxOffset(number));
        } else {
          assertThat(number).isLessThan(gapEndNumber);
        }
      }
    }
    if (gapProbability == 0) {
      assertThat(history.runs()).filteredOn(SequenceRanges.Run::startsSession).hasSize(4);
    }
  }

  @Test
  void keepsTheStartOfTheLastInput() {
    SequenceRanges history = SequenceRanges.EMPTY;
    for (long number = 0; number < 400; number++) {
      history = history.withBatch(number - 1,
          new SequenceRanges.Run(number, number, number, number, 1, false, number % 10 == 0));

      assertThat(history.runs()).extracting(SequenceRanges.Run::firstNumber).contains(number - number % 10);
    }
  }
}
