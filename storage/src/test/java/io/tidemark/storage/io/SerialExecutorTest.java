package io.tidemark.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SerialExecutorTest {
  private final Queue<Runnable> poolTasks = new ArrayDeque<>();
  private final List<Integer> finishedTasks = new ArrayList<>();

  @Test
  void yieldsTheThreadOnceItMayNotKeepIt() {
    var executor = new SerialExecutor(poolTasks::add, () -> finishedTasks.size() < 2);
    List.of(1, 2, 3).forEach(number -> executor.execute(() -> finishedTasks.add(number)));
    poolTasks.add(() -> finishedTasks.add(0));

    while (!poolTasks.isEmpty()) {
      poolTasks.remove().run();
    }

    assertThat(finishedTasks).containsExactly(1, 2, 0, 3);
  }
}
