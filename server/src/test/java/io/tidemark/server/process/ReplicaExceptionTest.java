package io.tidemark.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidemark.client.AppendSession;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.runtime.WarmUpControl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ReplicaExceptionTest {
  /** A fatal error would halt the JVM of this test. */
  @Test
  void restartsOnlyTheReplicaWhoseTaskHasThrown(@TempDir Path directory) throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    try (NodeProcess process = NodeProcess.start(config, WarmUpControl.NONE);
        TidemarkClient client = TidemarkClient.connect(config.listenAddress().toString())) {
      long logId = client.getAdmin().createLog("orders").logId();
      try (AppendSession session = client.openSession("orders")) {
        assertThat(session.append(null, new byte[1]).join()).isZero();
        CompletableFuture<Boolean> hasThrown = new CompletableFuture<>();

        process.getNode().getReplica(logId).orElseThrow().submitRequest(
            new ReplicaRequest.DescribeReplica(logId, 0, 0, 0),
            Unpooled.EMPTY_BUFFER, (_, _) -> {
              hasThrown.complete(true);
              throw new IndexOutOfBoundsException("thrown by the test");
            });
        hasThrown.join();

        assertThat(session.append(null, new byte[1]).join()).isOne();
      }
    }
  }
}
