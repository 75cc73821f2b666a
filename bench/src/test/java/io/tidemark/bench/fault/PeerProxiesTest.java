package io.tidemark.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.workload.Fault;
import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerProxiesTest {
  private ServerSocket listener;
  private PeerProxies proxies;
  private Socket firstNode;
  private Socket secondNode;

  @BeforeEach
  void connectFirstNodeToSecond() throws IOException {
    listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    proxies = new PeerProxies(2, _ -> new Address("127.0.0.1", listener.getLocalPort()));
    Address address = proxies.getPeerAddresses(1).get(2);
    firstNode = new Socket(address.host(), address.port());
    secondNode = listener.accept();
  }

  @AfterEach
  void closeSockets() throws IOException {
    firstNode.close();
    secondNode.close();
    proxies.close();
    listener.close();
  }

  @Test
  void holdsOnlyTheBlockedDirectionUntilHealed() throws IOException {
    Runnable heal = proxies.isolateNodes(List.of(1), Fault.Direction.OUTBOUND);
    firstNode.getOutputStream().write(1);
    secondNode.getOutputStream().write(2);

    assertThat(readByte(firstNode, 10_000)).isEqualTo(2);
    assertThatThrownBy(() -> readByte(secondNode, 200)).isInstanceOf(SocketTimeoutException.class);
    heal.run();
    assertThat(readByte(secondNode, 10_000)).isEqualTo(1);
  }

  @Test
  void hidesClosedConnectionUntilHealed() throws IOException {
    Runnable heal = proxies.isolateNodes(List.of(2), Fault.Direction.BOTH);
    secondNode.close();

    assertThatThrownBy(() -> readByte(firstNode, 200)).isInstanceOf(SocketTimeoutException.class);
    heal.run();
    assertThat(readByte(firstNode, 10_000)).isEqualTo(-1);
  }

  private static int readByte(Socket socket, int timeoutMillis) throws IOException {
    socket.setSoTimeout(timeoutMillis);
    return socket.getInputStream().read();
  }
}
