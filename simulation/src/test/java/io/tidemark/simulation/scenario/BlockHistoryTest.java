package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.BlockFetcher;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockHistoryTest extends Scenario implements BlockFetcher.Listener {
  private static final Address REPLICA_ADDRESS = Address.parse("replica:7400");
  private static final long FIRST_EPOCH_ID = 7;
  private static final int ENTRY_BYTES = 100;

  private final List<Long> endOffsets = new ArrayList<>();
  private final List<ErrorCode> errorCodes = new ArrayList<>();

  /** Sends record 0 of the first leadership, and then record 1 from a log whose record 0 has {@code laterEpochId}. */
  private final class Replica implements ConnectionListener {
    private final long laterEpochId;

    Replica(long laterEpochId) {
      this.laterEpochId = laterEpochId;
    }

    @Override
    public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
      if (message instanceof LogRequest.Subscribe subscribe) {
        connection.send(requestId, subscribe.fromOffset() == 0 || subscribe.leaderEpochId() == laterEpochId
            ? new ReadResponse.Subscribed(0, 2, 0, Optional.empty(), Optional.of(2L * ENTRY_BYTES))
            : Failure.of(ErrorCode.HISTORY_DIVERGED, "record 0 is another"));
      } else if (message instanceof StreamControl.FetchBlocks fetch && fetch.fromPosition() == 0) {
        sendPart(connection, requestId, fetch.fetchId(), 0, 0, FIRST_EPOCH_ID);
        sendPart(connection, requestId, fetch.fetchId(), 1, laterEpochId, laterEpochId);
      } else if (message instanceof NodeRequest.Ping) {
        connection.send(requestId, Response.DONE);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {}

    private void sendPart(Connection connection, long requestId, long fetchId, long offset, long previousEpochId,
        long epochId) {
      List<ByteBuf> batches =
          List.of(Unpooled.copiedBuffer(Objects.requireNonNull(getCommittedLog().findBatch(offset))));
      var part = new BlockPart(offset * ENTRY_BYTES, (offset + 1) * ENTRY_BYTES, offset, offset + 1, previousEpochId,
          epochId, false, 0);
      connection.send(requestId, new ReadResponse.BlockData(fetchId, part.withChecksum(batches), 2, 2L * ENTRY_BYTES),
          batches);
    }
  }

  @Override
  public void onPart(BlockPart part, ByteBuf batches) {
    endOffsets.add(part.endOffset());
  }

  @Override
  public void onFailure(Failure failure) {
    errorCodes.add(failure.code());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deliversOnlyAPartThatContinuesItsHistory(boolean hasSameHistory) throws IOException {
    producer.appendRecord();
    producer.appendRecord();
    cluster.createClient(ClientOptions.builder()).listen(REPLICA_ADDRESS,
        new Replica(hasSameHistory ? FIRST_EPOCH_ID : FIRST_EPOCH_ID + 1));
    AsyncClient reader = cluster.createClient(ClientOptions.builder()).getAsyncClient();
    var location = new Response.LogLocation(logId, log.name(), List.of(new NodeInfo(1, "", REPLICA_ADDRESS)), 0,
        List.of(), Long.MAX_VALUE, 0, 0);
    var fetcher = new BlockFetcher(reader, location, 0, 0, 0, this);

    reader.getEventLoop().execute(() -> fetcher.start(0));
    runUntil("a second part or a failure", () -> endOffsets.size() + errorCodes.size() == 2);

    assertThat(endOffsets).isEqualTo(hasSameHistory ? List.of(1L, 2L) : List.of(1L));
    assertThat(errorCodes).isEqualTo(hasSameHistory ? List.of() : List.of(ErrorCode.HISTORY_DIVERGED));
    reader.getEventLoop().execute(fetcher::close);
  }
}
