package io.tidemark.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.LogPosition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PersistentMarkerTest {
  private static final PersistentMarker MARKER =
      new PersistentMarker(new LogPosition(10, 3, 0), new LogPosition(5, 1, 0), List.of(1, 2, 3), false);

  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = """
      unchanged                         | 3 | 10 | 3 | false
      longer                            | 3 | 11 | 3 | false
      truncated by a later leader       | 4 |  5 | 1 | false
      suffix replaced by an older term  | 4 |  7 | 2 | false
      suffix replaced by a later term   | 4 |  6 | 4 | false
      lacks an entry of its own term    | 3 |  9 | 3 | true
      from an earlier term              | 1 |  5 | 1 | true
      lacks a committed entry           | 4 |  4 | 1 | true
      """)
  void showsOnlyRollbacksThatNoTruncationExplains(String description, long diskTerm, long tailIndex, long tailTerm,
      boolean expectedRollback) {
    assertThat(MARKER.isAheadOf(diskTerm, new LogPosition(tailIndex, tailTerm, 0))).as(description)
        .isEqualTo(expectedRollback);
  }
}
