package io.tidemark.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.fs.FileSystem.DirectoryIdentity;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyCounterTest {
  /** A snapshot of a block device keeps the creation time. */
  @ParameterizedTest
  @CsvSource({"1, first, true, false", "1, first, false, false", "1, second, true, false", "1, second, false, true",
      "2, first, true, true"})
  void needsAnotherCreationTimeOrAnotherHostWithoutMarker(long creationNanos, String machineId, boolean hasMarker,
      boolean expectedCopy) {
    assertThat(CopyCounter.isCopy(new DirectoryIdentity(1, "first"), new DirectoryIdentity(creationNanos, machineId),
        hasMarker)).isEqualTo(expectedCopy);
  }
}
