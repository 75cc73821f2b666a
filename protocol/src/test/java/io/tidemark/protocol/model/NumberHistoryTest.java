package io.tidemark.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumberHistoryTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02, 0.5})
  void vouchesForNoSkippedNumberAndForEveryOneSinceTheLastGap(double gapProbability) {
    Random random = new Random(1);
    NumberHistory history = NumberHistory.EMPTY;
    Map<Long, Long> offsetsByNumber = new HashMap<>();
    long lastNumber = -1;
    long gapEndNumber = 0;
    long offset = 0;
    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      long firstNumber = lastNumber + (random.nextDouble() < gapProbability ? 3 : 1);
      gapEndNumber = firstNumber == lastNumber + 1 ? gapEndNumber : firstNumber;
      int recordCount = 1 + random.nextInt(3);
      offset += random.nextInt(2);
      history = history.withBatch(lastNumber, firstNumber + recordCount - 1, offset, recordCount);
      for (int index = 0; index < recordCount; index++) {
        lastNumber = firstNumber + index;
        offsetsByNumber.put(lastNumber, offset++);
      }

      assertThat(history.findRun(lastNumber)).isPresent();
      for (long number = 0; number <= lastNumber; number++) {
        assertThat(history.isStored(number) ? offsetsByNumber.containsKey(number) : number < gapEndNumber).isTrue();
        if (history.findRun(number).isPresent()) {
          assertThat(history.findRun(number).get().getOffset(number)).isEqualTo(offsetsByNumber.get(number));
        }
      }
    }
  }
}
