package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.BlockRange;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.simulation.cluster.SimulatedProxy;
import io.tidemark.simulation.network.MessageRule;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a proxy accepts from another. */
class ProxyPeerTest extends Scenario {
  private static final Address PEER_ADDRESS = Address.parse("peer:7400");

  enum Defect {
    NONE, OTHER_PREFIX, OTHER_CONTINUATION, DAMAGED_CHECKSUM
  }

  /** Claims to hold the whole log, and answers the first request with the batch at offset 1. */
  private final class Peer implements ConnectionListener {
    private final long leaderEpochId;
    private final Defect defect;
    private @Nullable Runnable sendPart;

    Peer(long leaderEpochId, Defect defect) {
      this.leaderEpochId = leaderEpochId;
      this.defect = defect;
    }

    @Override
    public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
      if (message instanceof ProxyRequest.SubscribePeer) {
        connection.send(requestId, new ReadResponse.Subscribed(1, 1, 0, Optional.empty(), false, 0, Optional.of(0L)));
        connection.send(requestId, new ReadResponse.BlockRanges(List.of(new BlockRange(0, 1 << 16, 1 << 16))));
      } else if (message instanceof StreamControl.FetchBlocks fetch && sendPart == null) {
        sendPart = () -> sendPart(connection, requestId, fetch);
      } else if (message instanceof NodeRequest.Ping) {
        connection.send(requestId, Response.DONE);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {}

    private void sendPart(Connection connection, long requestId, StreamControl.FetchBlocks fetch) {
      List<ByteBuf> batches = List.of(Unpooled.copiedBuffer(Objects.requireNonNull(getCommittedLog().findBatch(1))));
      var part = new BlockPart(fetch.fromPosition(), getRaft(nodeA).getTail().bytePosition(), 1, 2,
          leaderEpochId + (defect == Defect.OTHER_PREFIX ? 2 : 0),
          leaderEpochId + (defect == Defect.OTHER_CONTINUATION ? 2 : 0), false, 0);
      connection.send(requestId, new ReadResponse.BlockData(fetch.fetchId(),
          defect == Defect.DAMAGED_CHECKSUM ? part : part.withChecksum(batches), 2, part.endPosition()), batches);
    }
  }

  @ParameterizedTest
  @EnumSource
  void takesOnlyIntactPartsOfItsOwnHistoryAndGetsOthersFromAReplica(Defect defect) throws IOException {
    SimulatedProxy proxy = cluster.addProxy("readers", "256KiB");
    producer.appendRecord();
    var peer = new Peer(((ReadResponse.Subscribed) callNode(nodeA,
        new LogRequest.Subscribe(logId, LogRequest.FROM_END, false, "", 0))).leaderEpochId(), defect);
    cluster.createClient(ClientOptions.builder()).listen(PEER_ADDRESS, peer);
    announcePeer();
    cluster.runFor(ofSeconds(1));
    MessageRule replicaStreams = cluster.getNetwork().addRule(frame -> frame.receiverId() == proxy.getHostId()
        && frame.senderId() <= cluster.getNodes().size() && frame.message() instanceof ReadResponse.Subscribed);
    var reader = new TailReader(this, 1, ClientOptions.builder().rack("readers"));
    runUntil("a request to the peer", () -> peer.sendPart != null);
    producer.appendRecord();

    Objects.requireNonNull(peer.sendPart).run();
    cluster.runFor(ofMillis(20));

    assertThat(reader.nextOffset).isEqualTo(defect == Defect.NONE ? 2 : 1);
    replicaStreams.remove();
    replicaStreams.deliverMessages();
    producer.appendRecord();
    reader.awaitEndOfLog();
    assertThat(reader.servingNodeId).isEqualTo(proxy.getHostId());
  }

  private void announcePeer() {
    var peer = new ProxyInfo(PEER_ADDRESS, "peers", 1, 0, 0, List.of(new ProxyInfo.LogLag(logId, 0)), Optional.empty(),
        Optional.empty(), FormatVersion.CURRENT);
    cluster.getNodes().forEach(node -> cluster.awaitResult(
        client.getAsyncClient().callNode(node.getInfo(), new ProxyRequest.AnnounceProxy(peer, 60_000), TIMEOUT)));
  }
}
