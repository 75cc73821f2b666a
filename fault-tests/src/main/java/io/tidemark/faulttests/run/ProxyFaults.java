package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.LocalProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Kills and pauses the read proxies of a cluster on a thread of its own, so that this overlaps the nodes' faults. */
final class ProxyFaults implements AutoCloseable {
  /** Long enough for the readers to return to a proxy that they have left. */
  private static final int MAX_GAP_MILLIS = 12_000;
  private static final int MAX_FAULT_MILLIS = 4_000;

  private final List<LocalProxy> proxies;
  private final FaultActions actions;
  private final SplittableRandom random;
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private final CompletableFuture<Void> result;

  ProxyFaults(List<LocalProxy> proxies, FaultActions actions, long seed) {
    this.proxies = proxies;
    this.actions = actions;
    random = new SplittableRandom(seed);
    result = CompletableFuture.runAsync(this::injectFaults, Thread.ofPlatform().name("proxy-faults")::start);
  }

  /** Returns once the current fault has ended. */
  @Override
  public void close() {
    stopRequest.countDown();
    result.join();
  }

  private void injectFaults() {
    try {
      while (!proxies.isEmpty() && !stopRequest.await(random.nextInt(MAX_GAP_MILLIS), TimeUnit.MILLISECONDS)) {
        injectFault(proxies.get(random.nextInt(proxies.size())));
      }
    } catch (IOException | InterruptedException e) {
      actions.recordDefect("the faults of the read proxies stopped: " + e);
    }
  }

  private void injectFault(LocalProxy proxy) throws IOException, InterruptedException {
    if (proxy.findProcess().isEmpty()) {
      throw new IOException(proxy.getName() + " has exited: " + Files.readString(proxy.getLogFile()));
    }
    FaultActions.Action sleep = () -> Thread.sleep(random.nextInt(MAX_FAULT_MILLIS));
    if (random.nextBoolean() && actions.canKill(proxy)) {
      proxy.kill();
      actions.recordFault("kill " + proxy.getName(), false, sleep);
      proxy.start(Duration.ofMinutes(2));
    } else {
      proxy.pause();
      actions.recordFault("pause " + proxy.getName(), false, sleep);
      proxy.resume();
    }
  }
}
