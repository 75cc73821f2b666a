package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.AppendSession;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Right;
import io.tidemark.server.Node;
import io.tidemark.server.runtime.ForwardingPolicy;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read quota holds on a node that forwards the subscription, as it does for some Kafka clients. */
@Tag("long")
class ForwardedQuotaTest {
  private static final int NODE_COUNT = 6;
  private static final int RECORD_BYTES = 500_000;
  private static final int RECORD_COUNT = 10;

  /** Counts what it receives. A notice of a delay has a negative request id. */
  private record Reader(EventLoop loop, Response.LogLocation log, AtomicLong receivedBytes,
      AtomicInteger noticeCount) implements Connection, ForwardingPolicy {
    @Override
    public void send(long requestId, Message message, List<ByteBuf> payload) {
      noticeCount.addAndGet(requestId < 0 && message instanceof Failure ? 1 : 0);
      for (ByteBuf buffer : payload) {
        receivedBytes.addAndGet(buffer.readableBytes());
        buffer.release();
      }
    }

    @Override
    public Optional<Response.LogLocation> findForwardedLog(LogRequest request) {
      return Optional.of(log);
    }

    @Override
    public EventLoop getEventLoop() {
      return loop;
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
  }

  @Test
  void withholdsForwardedRecordsUntilQuotaIsRemoved(@TempDir Path directory) throws Exception {
    try (var cluster = new SecureCluster(directory, NODE_COUNT, Map.of())) {
      Response.LogLocation log = cluster.admin.getAdmin().createLog("orders");
      try (AppendSession session = cluster.admin.openSession("orders")) {
        IntStream.range(0, RECORD_COUNT).forEach(_ -> session.append(null, new byte[RECORD_BYTES]).join());
      }
      Node node = IntStream.rangeClosed(1, NODE_COUNT).mapToObj(cluster::getNode)
          .filter(candidate -> candidate.getReplica(log.logId()).isEmpty()).findFirst().orElseThrow();
      Identity user = Identity.ofUser("batch");
      cluster.admin.getAccess().setQuota(new Quota(user.name(), Quota.UNLIMITED, 100, Quota.UNLIMITED));
      cluster.admin.getAccess().addGrant(new Grant(user.name(), Right.READ, "orders"));
      assertThat(node.getSecurity().authorize(user, Permission.of(Right.READ, "orders")).join()).isEmpty();
      var reader = new Reader(node.getNetwork().getEventLoops().getFirst(), log, new AtomicLong(), new AtomicInteger());
      ConnectionListener listener = node.getSecurity().guardRequests(user, node.createClientListener());

      reader.loop().execute(() -> listener.onMessage(reader, 1,
          new LogRequest.Subscribe(log.logId(), 0, false, "", 8 << 20), Unpooled.EMPTY_BUFFER));
      SecureCluster.waitUntil("the third notice", () -> reader.noticeCount().get() >= 3);
      assertThat(reader.receivedBytes().get()).isBetween((long) RECORD_BYTES, 2L << 20);

      cluster.admin.getAccess().removeQuota(user.name());
      SecureCluster.waitUntil("all records", () -> reader.receivedBytes().get() >= RECORD_COUNT * RECORD_BYTES);
      reader.loop().execute(() -> listener.onClosed(reader, "the test has ended"));
    }
  }
}
