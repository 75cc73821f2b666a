package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Address;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Sends single requests in kafka-clients' encoding, and requires each response to decode with no byte left over. */
final class WireClient implements AutoCloseable {
  /** The versions that the listener is expected to advertise, as minimum and maximum by API key. */
  static final Map<Integer, List<Integer>> VERSIONS = Map.ofEntries(listRange(0, 0, 8), listRange(1, 4, 11),
      listRange(2, 1, 5), listRange(3, 0, 8), listRange(8, 1, 7), listRange(9, 0, 5), listRange(10, 0, 2),
      listRange(11, 0, 5), listRange(12, 0, 3), listRange(13, 0, 3), listRange(14, 0, 3), listRange(15, 0, 4),
      listRange(16, 0, 2), listRange(17, 0, 1), listRange(18, 0, 3), listRange(19, 0, 4), listRange(22, 0, 1),
      listRange(32, 0, 3), listRange(36, 0, 1), listRange(37, 0, 1), listRange(68, 0, 1));
  private static final int TIMEOUT_MILLIS = 30_000;

  private final Socket socket;
  private final Deque<RequestHeader> openRequests = new ArrayDeque<>();
  private String clientId = "test";
  private int correlationId;

  WireClient(Address address) {
    this(() -> new Socket(address.host(), address.port()));
  }

  WireClient(Callable<Socket> connect) {
    try {
      socket = connect.call();
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.setTcpNoDelay(true);
    } catch (Exception e) {
      throw new AssertionError("cannot connect", e);
    }
  }

  void setClientId(String clientId) {
    this.clientId = clientId;
  }

  /** Half-closes the connection, as a client does that exits after its last request. */
  void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  /** Sends a Produce request with acks=0, which has no response. */
  void sendWithoutResponse(ProduceRequestData request) {
    sendUnanswered(request.setAcks((short) 0));
  }

  /** If {@code request} gets a response, the next {@link #receive} fails on its correlation id. */
  void sendUnanswered(ApiMessage request) {
    send(request);
    openRequests.removeLast();
  }

  <T extends ApiMessage> T call(ApiMessage request) {
    send(request);
    return receive();
  }

  <T extends ApiMessage> T call(ApiMessage request, int version) {
    send(request, version);
    return receive();
  }

  /** Sends the highest advertised version. */
  void send(ApiMessage request) {
    send(request, VERSIONS.get((int) request.apiKey()).getLast());
  }

  void send(ApiMessage request, int version) {
    sendBytes(encodeRequest(request, version));
  }

  /** Sends both requests in one segment, so that the second arrives before the first is answered. */
  void sendTogether(ApiMessage first, ApiMessage second) {
    var output = new ByteArrayOutputStream();
    for (ApiMessage request : List.of(first, second)) {
      output.writeBytes(encodeRequest(request, VERSIONS.get((int) request.apiKey()).getLast()));
    }
    sendBytes(output.toByteArray());
  }

  private byte[] encodeRequest(ApiMessage request, int version) {
    var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, clientId, ++correlationId);
    openRequests.add(header);
    ByteBuffer frame = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    return ByteBuffer.allocate(Integer.BYTES + frame.remaining()).putInt(frame.remaining()).put(frame).array();
  }

  void sendBytes(byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  <T extends ApiMessage> T receive() {
    return receive(openRequests.getFirst().apiVersion());
  }

  @SuppressWarnings("unchecked")
  <T extends ApiMessage> T receive(int version) {
    RequestHeader header = openRequests.removeFirst();
    ByteBuffer frame = ByteBuffer.wrap(receiveFrame());
    assertThat(frame.getInt()).isEqualTo(header.correlationId());
    if (header.apiKey().responseHeaderVersion((short) version) > 0) {
      assertThat(frame.get()).as("the header's tagged fields").isZero();
    }
    ApiMessage response = ApiMessageType.fromApiKey(header.apiKey().id).newResponse();
    response.read(new ByteBufferAccessor(frame), (short) version);
    assertThat(frame.remaining()).as("bytes after %s", response).isZero();
    return (T) response;
  }

  byte[] receiveFrame() {
    try {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return input.readNBytes(input.readInt());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Blocks until the server sends a byte or closes the connection. */
  boolean isClosedByServer() throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException | SSLException _) {
      return true;
    }
  }

  String readUntilClosed() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static Map.Entry<Integer, List<Integer>> listRange(int key, int minVersion, int maxVersion) {
    return Map.entry(key, List.of(minVersion, maxVersion));
  }
}
