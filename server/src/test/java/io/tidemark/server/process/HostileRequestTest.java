package io.tidemark.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.server.config.NodeConfig;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No well-formed request stops a node, goes unanswered or damages stored records. The system property
 * {@code hostile.seeds} sets the number of seeds. A seed fixes the generator, but not the node's timing.
 */
class HostileRequestTest {
  private static final String LOG_NAME = "orders";
  private static final int RECORD_COUNT = 200;
  private static final int ROUND_COUNT = 1200;
  private static final int REQUESTS_PER_ROUND = 5;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir
  Path directory;

  private final Set<Class<?>> sentTypes = new HashSet<>();
  private final Map<Long, Message> unanswered = new TreeMap<>();
  private long lastRequestId;
  private long subscriptionId;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("hostile.seeds", 3));
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersEveryRequestAndKeepsItsRecords(long seed) throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    try (TestNode node = new TestNode(config); TidemarkClient client = node.connectClient()) {
      long logId = createLog(client, LOG_NAME);
      // The generator does not know this consumer's name, so no request may cut or delete the log.
      client.getAdmin().registerConsumer(LOG_NAME, ConsumerRegistration.fromOffset("auditor", 0).withEvictable(false));
      List<Long> targetLogIds = List.of(createLog(client, "unprotected"), logId, LogDescriptor.METADATA_LOG_ID, logId);
      var generator = new HostileRequestGenerator(seed);
      try (Socket socket = new Socket(config.listenAddress().host(), config.listenAddress().port())) {
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.setTcpNoDelay(true);
        for (int round = 0; round < ROUND_COUNT; round++) {
          generator.setTargetLogId(targetLogIds.get(round * targetLogIds.size() / ROUND_COUNT));
          sendRequests(socket, generator);
          awaitResponses(socket, generator, request -> !mayWaitForSpace(request));
        }
        awaitResponses(socket, generator, _ -> true);
      }
      assertThat(sentTypes).containsAll(HostileRequestGenerator.getRequestTypes());
      checkRecords(client);
    }
    // A restart replays every command that was accepted.
    try (TestNode node = new TestNode(config); TidemarkClient client = node.connectClient()) {
      checkRecords(client);
      assertThat(client.getAdmin().listLogs()).extracting(Response.LogLocation::name).contains(LOG_NAME);
    }
  }

  /** A node starts only if each request type has exactly one handler; see {@code RequestTableTest}. */
  @Test
  void startsWithACompleteHandlerTableAndRejectsOtherMessages() throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    try (TestNode node = new TestNode(config);
        Socket socket = new Socket(config.listenAddress().host(), config.listenAddress().port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());

      assertThat(callNode(socket, Response.DONE, Unpooled.EMPTY_BUFFER))
          .isEqualTo(Failure.of(ErrorCode.MALFORMED_REQUEST, "Done is not a client request"));
      assertThat(callNode(socket, new NodeRequest.Ping(), Unpooled.EMPTY_BUFFER)).isEqualTo(Response.DONE);
      assertThat(node.getFatalError()).isNotDone();
    }
  }

  @Test
  void refusesARecordThatIsNotACatalogRecordInTheMetadataLog() throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    try (TestNode node = new TestNode(config); TidemarkClient client = node.connectClient();
        Socket socket = new Socket(config.listenAddress().host(), config.listenAddress().port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      createLog(client, LOG_NAME);
      // A node's session stays open if the node is killed, and its id is a small number.
      var open = new LogRequest.Control(LogDescriptor.METADATA_LOG_ID, 1, "node:1", new SessionCommand.OpenSession(""));
      long sessionId = ((SessionResponse.SessionOpened) callNode(socket, open, Unpooled.EMPTY_BUFFER)).sessionId();
      RecordBatchBuilder batch = new RecordBatchBuilder(Unpooled.buffer());
      batch.addRecord(0, null, createValue(0), List.of());

      Message response = callNode(socket, new LogRequest.Append(LogDescriptor.METADATA_LOG_ID, sessionId, 0,
          LogRequest.NO_NUMBER, LogRequest.NO_NUMBER, 1, 0, List.of(), false), batch.finishBatch());

      assertThat(response).isInstanceOfSatisfying(Failure.class,
          failure -> assertThat(failure.code()).isEqualTo(ErrorCode.MALFORMED_REQUEST));
      assertThat(client.getAdmin().listLogs()).extracting(Response.LogLocation::name).containsExactly(LOG_NAME);
    }
  }

  private static Message callNode(Socket socket, Message request, ByteBuf payload) throws IOException {
    sendFrame(socket, 1, request, payload);
    return readFrame(socket).message();
  }

  private static void sendFrame(Socket socket, long requestId, Message request, ByteBuf payload) throws IOException {
    ByteBuf output = Unpooled.buffer();
    FrameCodec.writeFrameStart(output, requestId, request, payload.readableBytes());
    output.writeBytes(payload).readBytes(socket.getOutputStream(), output.readableBytes());
  }

  private static long createLog(TidemarkClient client, String name) {
    long logId = client.getAdmin().createLog(name, Map.of("segment-bytes", "4KiB")).logId();
    try (AppendSession session = client.openSession(name)) {
      for (int offset = 0; offset < RECORD_COUNT; offset++) {
        CompletableFuture<Long> result = session.append(null, createValue(offset));
        if (offset % 10 == 9) {
          assertThat(result.join()).isEqualTo(offset);
        }
      }
    }
    return logId;
  }

  private static void checkRecords(TidemarkClient client) {
    long endOffset = client.getAdmin().getOffsets(LOG_NAME).endOffset();
    List<LogRecord> records = new ArrayList<>();
    try (LogReader reader = client.openReader(LOG_NAME, ReadOptions.fromOffset(0))) {
      while (records.size() < endOffset) {
        RecordBatch batch = reader.poll(TIMEOUT);
        assertThat(batch.size()).as("records from offset %d", records.size()).isPositive();
        batch.forEach(records::add);
      }
    }
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      assertThat(records.get(offset).value()).isEqualTo(createValue(offset));
    }
  }

  private static byte[] createValue(int offset) {
    return ("order " + offset).repeat(10).getBytes(StandardCharsets.UTF_8);
  }

  private static boolean mayWaitForSpace(Message request) {
    return request instanceof LogRequest.CallController || request instanceof NodeRequest.CreateLog;
  }

  private void sendRequests(Socket socket, HostileRequestGenerator generator) throws IOException {
    for (int index = 0; index < REQUESTS_PER_ROUND; index++) {
      Message request = generator.generateRequest();
      long requestId = request instanceof StreamControl ? subscriptionId : ++lastRequestId;
      if (request instanceof LogRequest.Subscribe) {
        subscriptionId = requestId;
      }
      if (request instanceof StreamControl.Unsubscribe) {
        unanswered.remove(requestId);
      } else if (!(request instanceof StreamControl)) {
        unanswered.put(requestId, request);
      }
      sendFrame(socket, requestId, request, generator.generatePayload(request));
      sentTypes.add(request.getClass());
    }
  }

  private void awaitResponses(Socket socket, HostileRequestGenerator generator, Predicate<Message> isAwaited) {
    try {
      while (unanswered.values().stream().anyMatch(isAwaited)) {
        FrameCodec.Frame frame = readFrame(socket);
        Message request = unanswered.remove(frame.requestId());
        if (frame.message() instanceof Failure failure) {
          assertThat(failure.code()).as("%s answered with %s", request, failure).isNotEqualTo(ErrorCode.INTERNAL_ERROR);
        }
        generator.learnIdentifiers((Response) frame.message());
      }
    } catch (IOException e) {
      throw new AssertionError("no answer to " + unanswered, e);
    }
  }

  private static FrameCodec.Frame readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame, Integer.BYTES, frame.length - Integer.BYTES);
    return FrameCodec.readFrame(Unpooled.wrappedBuffer(frame).setInt(0, frame.length), 0);
  }
}
