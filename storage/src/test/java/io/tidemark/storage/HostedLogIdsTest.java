package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.fs.RealFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostedLogIdsTest {
  @TempDir
  Path root;

  @Test
  void keepsSkippedLogNewAcrossRestartsUntilItOpens() throws IOException {
    HostedLogIds history = openHistory();
    history.recordFounding(0);
    history.recordOpening(3);
    history.recordOpening(1);

    history = openHistory();
    assertThat(history.isNew(1)).isFalse();
    assertThat(history.isNew(2)).isTrue();
    assertThat(history.isNew(3)).isFalse();

    history.recordOpening(2);
    assertThat(openHistory().isNew(2)).isFalse();
  }

  @Test
  void remembersLogsThatOpenedBeforeTheFirstFounding() throws IOException {
    HostedLogIds history = openHistory();
    history.recordOpening(6);
    history.recordFounding(5);

    history = openHistory();
    assertThat(history.isNew(4)).isFalse();
    assertThat(history.isNew(6)).isFalse();
    assertThat(history.isNew(7)).isTrue();
  }

  @Test
  void keepsEverySkippedLogNewHoweverManyIdsLieBetween() throws IOException {
    HostedLogIds history = openHistory();
    history.recordFounding(0);
    for (long logId : List.of(1_000L, 5_000_000L, 500L)) {
      history.recordOpening(logId);
    }

    history = openHistory();
    assertThat(List.of(1L, 499L, 501L, 999L, 1_001L, 4_999_999L)).allMatch(history::isNew);
    assertThat(List.of(0L, 500L, 1_000L, 5_000_000L)).noneMatch(history::isNew);
  }

  private HostedLogIds openHistory() throws IOException {
    return new HostedLogIds(new RealFileSystem(), root.resolve("highest-log-id"));
  }
}
