package io.tidemark.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StoragePoolsTest {
  @Test
  void growsForBlockedTasksAndQueuesBeyondItsMaximum() throws InterruptedException {
    var started = new Semaphore(0);
    var release = new Semaphore(0);
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    ExecutorService pool = StoragePools.createPool("test-", 3, _ -> {});
    for (int index = 0; index < 10; index++) {
      pool.execute(() -> {
        threads.add(Thread.currentThread());
        started.release();
        release.acquireUninterruptibly();
      });
    }
    assertThat(started.tryAcquire(3, 30, TimeUnit.SECONDS)).isTrue();

    pool.shutdown();
    release.release(10);

    assertThat(started.tryAcquire(7, 30, TimeUnit.SECONDS)).isTrue();
    assertThat(threads).hasSize(3);
  }
}
