package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.transport.MemoryQuota;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledReaderTest {
  private static final int MEMORY_BYTES = 1 << 20;
  private static final int STALL_SECONDS = 2;

  @Test
  void appliesStallTimeoutToNativeAndHttpReaders() {
    var loop = new VirtualTimeLoop();
    var resources = new NodeResources(new ResourceLimits(MEMORY_BYTES, MEMORY_BYTES, 1024), loop, STALL_SECONDS);

    for (MemoryQuota quota : List.of(resources.getReadQuota(1), resources.getHttpReceiveQuota(),
        resources.getHttpRecordQuota())) {
      MemoryQuota.Reservation holder = quota.reserve(MEMORY_BYTES);
      holder.watchProgress(() -> 0, holder::close);
      MemoryQuota.Reservation waiter = quota.reserve(1);

      loop.runFor(Duration.ofSeconds(STALL_SECONDS).minusMillis(1));
      assertThat(waiter.isGranted()).isFalse();
      loop.runFor(Duration.ofMillis(2));
      assertThat(waiter.isGranted()).isTrue();
    }
  }
}
