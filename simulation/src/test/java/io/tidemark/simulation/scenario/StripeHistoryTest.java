package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.stripe.PeerShare;
import io.tidemark.protocol.stripe.Slots;
import io.tidemark.simulation.network.MessageRule;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StripeHistoryTest extends Scenario {
  private static final Address PEER_ADDRESS = Address.parse("peer:7400");

  /** Opens a stripe at offset 1, and sends the batch at that offset as one of {@code leaderEpochId}. */
  private final class Peer implements ConnectionListener {
    private final long leaderEpochId;

    Peer(long leaderEpochId) {
      this.leaderEpochId = leaderEpochId;
    }

    @Override
    public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
      if (message instanceof LogRequest.Subscribe) {
        connection.send(requestId, new ReadResponse.Subscribed(1, 1, leaderEpochId, Optional.empty(), true, 0));
        connection.send(requestId, new ReadResponse.Records(2, false, leaderEpochId, false, 2, Slots.ALL, 1),
            List.of(Unpooled.copiedBuffer(Objects.requireNonNull(getCommittedLog().findBatch(1)))));
      } else if (message instanceof NodeRequest.Ping) {
        connection.send(requestId, Response.DONE);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void takesAStripeOnlyFromASourceOfItsOwnHistory(boolean hasSameHistory) throws IOException {
    TailReader reader = new TailReader(this, 0);
    producer.appendRecord();
    reader.awaitEndOfLog();
    MessageRule replicaRecords = cluster.getNetwork().addRule(frame -> frame.receiverId() == reader.hostId
        && frame.senderId() <= cluster.getNodes().size() && frame.message() instanceof ReadResponse.Records);
    producer.appendRecord();
    long leaderEpochId = ((ReadResponse.Subscribed) callNode(nodeA,
        new LogRequest.Subscribe(logId, LogRequest.FROM_END, false, "", 0))).leaderEpochId();
    cluster.createClient(ClientOptions.builder()).listen(PEER_ADDRESS,
        new Peer(hasSameHistory ? leaderEpochId : leaderEpochId + 1));

    reader.subscription.setPeerShares(Map.of(PEER_ADDRESS, new PeerShare(Slots.ALL, 0, 1)));
    cluster.runFor(Duration.ofMillis(20));

    assertThat(reader.nextOffset).isEqualTo(hasSameHistory ? 2 : 1);
    replicaRecords.remove();
    reader.subscription.close();
  }
}
