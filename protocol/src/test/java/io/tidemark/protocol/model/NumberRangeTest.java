package io.tidemark.protocol.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.MalformedDataException;
import java.util.List;
import org.junit.jupiter.api.Test;

class NumberRangeTest {
  private static final NumberRange FIRST_RANGE = new NumberRange(0, 2, 10);

  @Test
  void refusesRangesThatOverlapOrLeaveTheirBatch() {
    NumberRange.validateRanges(List.of(FIRST_RANGE, new NumberRange(3, 2, 12)), 5, 10, 13);

    for (NumberRange second : List.of(new NumberRange(1, 1, 20), new NumberRange(2, 1, 11), new NumberRange(2, 0, 20),
        new NumberRange(4, 2, 20), new NumberRange(Integer.MAX_VALUE, 2, 20), new NumberRange(2, 2, Long.MAX_VALUE))) {
      assertThatThrownBy(() -> NumberRange.validateRanges(List.of(FIRST_RANGE, second), 5, 10, second.getLastNumber()))
          .isInstanceOf(MalformedDataException.class);
    }
    assertThatThrownBy(() -> NumberRange.validateRanges(List.of(FIRST_RANGE), 5, 10, 12))
        .isInstanceOf(MalformedDataException.class);
  }
}
