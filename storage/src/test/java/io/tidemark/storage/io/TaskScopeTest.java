package io.tidemark.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskScopeTest implements StorageListener {
  private final List<IOException> failures = new ArrayList<>();

  @Test
  void stopsAfterTaskThrowsError() {
    TaskScope scope = new TaskScope(Runnable::run, this);

    scope.submitTask(Runnable::run, () -> {
      throw new StackOverflowError();
    });

    assertThat(scope.isStopped()).isTrue();
    assertThat(failures).singleElement().extracting(Throwable::getCause).isInstanceOf(StackOverflowError.class);
  }

  @Override
  public void onFailure(IOException cause) {
    failures.add(cause);
  }

  @Override
  public void onDamagedEntry(long index) {}

  @Override
  public void onDamagedCheckpoint(long index) {}
}
