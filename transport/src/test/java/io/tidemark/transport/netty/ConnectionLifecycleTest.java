package io.tidemark.transport.netty;

import static io.tidemark.transport.netty.TestFrames.PING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.netty.LoopbackFixture.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConnectionLifecycleTest extends LoopbackTest {
  @Test
  void reportsARefusedConnectionAndReleasesItsFrames() throws Exception {
    // The socket reserves a port on which nothing listens.
    try (Socket reservation = new Socket()) {
      reservation.bind(new InetSocketAddress("127.0.0.1", 0));
      Address address = new Address("127.0.0.1", reservation.getLocalPort());
      Endpoint client = fixture.connect(address);
      fixture.sendFrame(client.connection(), 1, 100);

      assertThat(client.listener().closeReason.get()).contains("cannot connect to " + address, "refused");
      assertThat(client.listener().connected).isNotDone();
      assertThat(client.connection().getQueuedBytes()).isZero();
    }
  }

  @Test
  void namesTheAddressOfAPortInUse() throws Exception {
    try (ServerSocket socket = LoopbackFixture.openServerSocket()) {
      Address address = LoopbackFixture.getAddress(socket);

      assertThatThrownBy(() -> fixture.network.listen(address, ignored -> new RecordingListener()))
          .isInstanceOf(IOException.class).hasMessageContainingAll(address.toString(), "in use");
    }
  }

  @Test
  void writesQueuedFramesBeforeClosingAndDropsLaterOnes() throws Exception {
    Connection client = fixture.connect(fixture.listen()).listener().connected.get();

    fixture.sendFrame(client, 1, 100);
    client.close();
    fixture.sendFrame(client, 2, 100);

    RecordingListener server = fixture.acceptedEndpoints.take().listener();
    assertThat(server.closeReason.get()).isEqualTo("closed by the peer");
    server.expectFrame(1, 100);
    assertThat(server.frames).isEmpty();
  }

  @Test
  void deliversNoFrameAfterTheListenerClosesTheConnection() throws Exception {
    Address address = fixture.listen(() -> new RecordingListener() {
      @Override
      public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
        connection.close();
        super.onMessage(connection, requestId, message, payload);
      }
    });
    Connection client = fixture.connect(address).connection();
    client.getEventLoop().execute(() -> {
      client.send(1, PING);
      client.send(2, PING);
    });

    RecordingListener server = fixture.acceptedEndpoints.take().listener();
    assertThat(server.closeReason.get()).isEqualTo("closed locally");
    assertThat(server.frames).hasSize(1);
  }

  @Test
  void closesAConnectionWhoseListenerThrows() throws Exception {
    Endpoint client = fixture.connect(fixture.listen(() -> new RecordingListener() {
      @Override
      public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
        throw new IllegalStateException("listener failure");
      }
    }));
    fixture.sendFrame(client.connection(), 1, 500_000);

    assertThat(fixture.acceptedEndpoints.take().listener().closeReason.get()).isEqualTo("listener failure");
    assertThat(client.listener().closeReason.get()).isEqualTo("closed by the peer");
  }

  @Test
  void closesAConnectionWhoseAcceptorThrows() throws Exception {
    Endpoint client = fixture.connect(fixture.listen(() -> {
      throw new IllegalStateException("acceptor failure");
    }));

    assertThat(client.listener().closeReason.get()).isEqualTo("closed by the peer");
  }

  @Test
  void spreadsAcceptedConnectionsOverTheEventLoops() throws Exception {
    Address address = fixture.listen();
    fixture.connect(address);
    fixture.connect(address);

    assertThat(List.of(fixture.acceptedEndpoints.take(), fixture.acceptedEndpoints.take()))
        .extracting(endpoint -> endpoint.connection().getEventLoop())
        .containsExactlyInAnyOrderElementsOf(fixture.network.getEventLoops());
  }

  @Test
  void notifiesOnceAndLeaksNothingWhenBothSidesCloseDuringSends() throws Exception {
    Address address = fixture.listen();
    for (int round = 0; round < 100; round++) {
      Endpoint client = fixture.connect(address);
      Endpoint server = fixture.acceptedEndpoints.take();
      CompletableFuture<Void> serverActions = CompletableFuture.runAsync(() -> sendAndClose(server.connection()));
      sendAndClose(client.connection());

      CompletableFuture.allOf(serverActions, client.listener().closeReason, server.listener().closeReason).get();
      assertThat(client.connection().getQueuedBytes()).isZero();
      assertThat(server.connection().getQueuedBytes()).isZero();
    }
  }

  @Test
  void closingTheNetworkNotifiesConnectionsInEveryStateAndFreesThePort() throws Exception {
    Address address = fixture.listen();
    List<Endpoint> clients = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      Endpoint client = fixture.connect(index % 2 == 0 ? address : new Address("localhost", address.port()));
      fixture.sendFrame(client.connection(), index, 1_000);
      if (index % 3 == 0) {
        client.connection().close();
      }
      clients.add(client);
    }

    fixture.network.close();

    assertThat(clients).allMatch(client -> client.listener().closeReason.isDone());
    try (NettyNetwork successor = NettyNetwork.create("successor", 1)) {
      successor.listen(address, ignored -> new RecordingListener());
    }
  }

  @Test
  void dropsFramesOfAConnectionCreatedAfterTheNetworkClosed() throws Exception {
    Address address = fixture.listen();
    fixture.network.close();

    Connection connection = fixture.network.connect(address, fixture.getClientLoop(), new RecordingListener());
    fixture.sendFrame(connection, 1, 100);

    assertThat(fixture.allocator.getAllocatedBytes()).isZero();
  }

  private void sendAndClose(Connection connection) {
    for (int requestId = 0; requestId < 6; requestId++) {
      fixture.sendFrame(connection, requestId, 100_000);
      if (requestId == 3) {
        connection.close();
      }
    }
  }
}
