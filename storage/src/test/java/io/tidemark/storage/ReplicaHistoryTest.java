package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.fs.RealFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaHistoryTest {
  @TempDir
  Path root;

  @Test
  void keepsSkippedLogNewAcrossRestartsUntilItOpens() throws IOException {
    ReplicaHistory history = openHistory();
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
    ReplicaHistory history = openHistory();
    history.recordOpening(6);
    history.recordFounding(5);

    history = openHistory();
    assertThat(history.isNew(4)).isFalse();
    assertThat(history.isNew(6)).isFalse();
    assertThat(history.isNew(7)).isTrue();
  }

  private ReplicaHistory openHistory() throws IOException {
    return new ReplicaHistory(new RealFileSystem(), root.resolve("highest-log-id"));
  }
}
