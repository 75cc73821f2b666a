package io.tidemark.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Address;
import io.tidemark.simulation.runtime.Scheduler;
import io.tidemark.simulation.runtime.SimulatedClock;
import io.tidemark.simulation.runtime.SimulatedEventLoop;
import io.tidemark.simulation.runtime.SimulatedProcess;
import io.tidemark.simulation.runtime.Trace;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Address SERVER_ADDRESS = new Address("server", 1);
  private static final Message PING = new NodeRequest.Ping();

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, new Trace(scheduler, null),
      NetworkConditions.RELIABLE);
  private final List<String> serverEvents = new ArrayList<>();
  private final List<String> clientEvents = new ArrayList<>();
  private Connection connection;

  @BeforeEach
  void connectClient() throws IOException {
    network.assignAddress(1, SERVER_ADDRESS);
    startServer();
    Network client = startProcess(2);
    connection = client.connect(SERVER_ADDRESS, client.getEventLoops().getFirst(), createListener(clientEvents));
    runForOneSecond();
  }

  @Test
  void framesWaitOnCutLinkAndArriveInOrder() {
    network.cutLink(2, 1);
    for (int requestId = 1; requestId <= 3; requestId++) {
      connection.send(requestId, PING);
    }
    runForOneSecond();
    assertThat(serverEvents).isEmpty();

    network.restoreAllLinks();
    runForOneSecond();
    assertThat(serverEvents).containsExactly("1", "2", "3");
  }

  @Test
  void peerLearnsOfKillAtOnce() {
    network.detachProcess(1, false);
    runForOneSecond();
    assertThat(clientEvents).containsExactly("closed");
  }

  @Test
  void peerLearnsOfPowerLossOnlyFromTheRestartedHost() throws IOException {
    network.detachProcess(1, true);
    connection.send(1, PING);
    runForOneSecond();
    assertThat(clientEvents).isEmpty();

    startServer();
    runForOneSecond();
    assertThat(clientEvents).containsExactly("closed");
    assertThat(serverEvents).isEmpty();
  }

  @Test
  void heldConsensusMessageReachesLaterProcessOfTheReceiver() throws IOException {
    PeerMessage.Hello hello = new PeerMessage.Hello("cluster", 2, 1, 0);
    MessageRule rule = network.addRule(envelope -> envelope.message() instanceof PeerMessage.Consensus);
    connection.send(1, hello);
    connection.send(2, new PeerMessage.Consensus(1, 1, true, 1, new ConsensusMessage.StaleTerm()));
    runForOneSecond();
    network.detachProcess(1, false);
    startServer();
    Network client = startProcess(2);
    client.connect(SERVER_ADDRESS, client.getEventLoops().getFirst(), createListener(clientEvents)).send(3, hello);
    runForOneSecond();

    rule.deliverMessages();
    runForOneSecond();
    assertThat(serverEvents).containsExactly("1", "3", "2");
  }

  private void startServer() throws IOException {
    startProcess(1).listen(SERVER_ADDRESS, unused -> createListener(serverEvents));
  }

  private Network startProcess(int hostId) {
    SimulatedProcess process = new SimulatedProcess(scheduler, new SimulatedClock(scheduler, 0, 0), Runnable::run);
    return network.attachProcess(hostId, process, List.of(new SimulatedEventLoop(process, 1000)));
  }

  private static ConnectionListener createListener(List<String> events) {
    return new ConnectionListener() {
      @Override
      public void onMessage(Connection source, long requestId, Message message, ByteBuf payload) {
        events.add(Long.toString(requestId));
      }

      @Override
      public void onClosed(Connection source, String reason) {
        events.add("closed");
      }
    };
  }

  private void runForOneSecond() {
    long deadlineNanos = scheduler.getNowNanos() + 1_000_000_000L;
    while (scheduler.getNowNanos() < deadlineNanos) {
      scheduler.runNextEvent(deadlineNanos);
    }
  }
}
