package io.tidemark.server.security;

import static io.tidemark.server.security.ConnectionLimiter.ListenerKind.BINARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Identity;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.quota.UserQuotas;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private static final int DESCRIPTOR_COUNT = 64;

  @Test
  void leavesDescriptorsForFilesAndNodes() {
    try (Network network = NettyNetwork.create("limiter-test", 1)) {
      EventLoop loop = network.getEventLoops().getFirst();
      NodeConfig config = NodeConfig.parse(Map.of("cluster-id", "test", "node-id", "1", "nodes", "1@a@127.0.0.1:1",
          "data-directory", "unused", "authentication-timeout", "1h"));
      var limiter = new ConnectionLimiter(config.security(),
          new NodeResources(new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, DESCRIPTOR_COUNT), loop),
          new UserQuotas(_ -> null, false, 0, loop::getNanoTime));
      AtomicInteger closedCount = new AtomicInteger();

      for (int count = 0; count < 100; count++) {
        limiter.openSlot(BINARY, loop, closedCount::incrementAndGet).admitIdentity(Identity.UNRESTRICTED);
      }

      assertThat(limiter.getClientCount()).isEqualTo(DESCRIPTOR_COUNT / 2);
      assertThat(100 - closedCount.get()).isEqualTo(DESCRIPTOR_COUNT / 2 + DESCRIPTOR_COUNT / 8);
      assertThat(limiter.openSlot(BINARY, loop, () -> {}).admitIdentity(Identity.ofNode(2))).isEmpty();

      AtomicInteger startedCount = new AtomicInteger();
      ConnectionLimiter.Slot started = limiter.openSlot(BINARY, loop, startedCount::decrementAndGet);
      started.requestHandshake(startedCount::incrementAndGet);
      for (int count = 0; count < 100; count++) {
        limiter.openSlot(BINARY, loop, () -> {});
      }
      assertThat(startedCount).as("a started handshake outlasts idle sockets").hasValue(1);
    }
  }
}
