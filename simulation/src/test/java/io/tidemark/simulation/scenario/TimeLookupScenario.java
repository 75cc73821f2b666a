package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.Compression;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Appends records with given timestamps, and looks up offsets by time. */
abstract class TimeLookupScenario extends Scenario {
  static final long NO_RECORD = -1;
  static final long BELOW_FLOOR = -2;

  private final SessionResponse.SessionOpened session =
      (SessionResponse.SessionOpened) commitCommand(new SessionCommand.OpenSession(""));
  private long nextSequence;

  TimeLookupScenario(int formatVersion) {
    super(SimulatedCluster.builder().formatVersion(formatVersion));
  }

  /** Appends a record of which two fit in a segment, and returns its offset. */
  final long appendRecord(long timestamp) {
    return appendBatch(List.of(timestamp), Compression.NONE);
  }

  /** Appends a batch of the size of {@link #appendRecord}, and returns its first offset. */
  final long appendBatch(List<Long> timestamps, Compression compression) {
    RecordBatchBuilder builder = new RecordBatchBuilder(Unpooled.buffer());
    timestamps.forEach(timestamp -> builder.addRecord(timestamp, null,
        new byte[Producer.LARGE_VALUE_BYTES / timestamps.size()], List.of()));
    ByteBuf batch = builder.finishBatch();
    if (compression != Compression.NONE) {
      RecordBatches.compressBatch(batch, 0, compression);
    }
    CompletableFuture<Response> result = new CompletableFuture<>();
    client.getAsyncClient().callNode(cluster.awaitLeader(logId).getInfo(),
        new LogRequest.Append(logId, session.sessionId(), nextSequence++, LogRequest.NO_NUMBER, LogRequest.NO_NUMBER,
            session.sessionToken(), 0, List.of(), false),
        List.of(batch), TIMEOUT, (response, _) -> result.complete(response));
    return ((SessionResponse.Appended) cluster.awaitResult(result)).baseOffset();
  }

  /** Returns the offset on which two replicas agree, {@link #NO_RECORD} or {@link #BELOW_FLOOR}. */
  final long findOffset(Query query) {
    long offset = findOffsetOnNode(nodeA, query);
    assertThat(findOffsetOnNode(nodeE, query)).as("%s on another replica", query).isEqualTo(offset);
    return offset;
  }

  final void trimTo(long offset) {
    publishSnapshot();
    assertThat(((Response.Trimmed) commitCommand(new PolicyCommand.Trim(offset))).floorOffset()).isEqualTo(offset);
    cluster.runFor(OBSERVATION_TIME);
  }

  final void restartAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    removeFaults();
    cluster.awaitLeader(logId);
    cluster.runFor(Duration.ofSeconds(10));
  }

  final long getTimeMillis() {
    return client.getAsyncClient().getEventLoop().getTimeMillis();
  }

  private long findOffsetOnNode(SimulatedNode node, Query query) {
    return switch (callNode(node, new LogRequest.Inspect(logId, query))) {
      case ReadResponse.OffsetFound found -> found.offset();
      case ReadResponse.TimestampFound found -> found.offset();
      case Failure failure when failure.code() == ErrorCode.BELOW_FLOOR -> BELOW_FLOOR;
      case Response other -> throw new AssertionError("unexpected response " + other + " to " + query);
    };
  }
}
