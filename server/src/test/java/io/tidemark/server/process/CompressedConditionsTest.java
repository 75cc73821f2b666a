package io.tidemark.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.NewRecord;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.session.ProducerTable;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.record.Compression;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.WarmUpControl;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class CompressedConditionsTest {
  private static final NewRecord RECORD = NewRecord.of(new byte[]{1}, new byte[1000]);

  private NodeProcess process;
  private TidemarkClient client;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    NodeConfig config = TestNode.formatCluster(directory);
    process = NodeProcess.start(config, WarmUpControl.NONE);
    client = TidemarkClient.connect(config.listenAddress().toString(),
        ClientOptions.builder().compression(Compression.GZIP).build());
  }

  @AfterEach
  void stopNode() {
    client.close();
    process.close();
  }

  @Test
  void refusesOnlyTheConditionsThatNeedAnUndecodableBatch() {
    long logId = client.getAdmin().createLog("orders", Map.of("allow-non-idempotent", "true")).logId();
    ByteBuf batch = createBatch(1).setByte(RecordBatches.HEADER_BYTES, 0);
    try (AppendSession session = client.openSession("orders")) {
      CompletableFuture<Response> stored = new CompletableFuture<>();
      process.getNode().getReplica(logId).orElseThrow().submitBatch(new Proposal.Batch(
          new LogRequest.Append(logId, ProducerTable.NO_SESSION, 1, 0, 0), batch, 1000, stored::complete));
      assertThat(stored.join()).isInstanceOf(SessionResponse.Appended.class);
      client.getAdmin().updateSettings("orders", Map.of("key-conditions", "true"));

      assertThat(session.appendAll(List.of(RECORD), AppendCondition.ifKeyUnchangedSince(0))
          .handle((_, error) -> Failures.unwrapFailure(error).code()).join()).isEqualTo(ErrorCode.CONDITION_TOO_OLD);
      assertThat(session.appendAll(List.of(RECORD), AppendCondition.ifKeyUnchangedSince(1)).join()).isOne();
    }
  }

  @Test
  void recompressesOnTheComputePoolWhileTheEventLoopAnswers() {
    Response.LogLocation log = client.getAdmin().createLog("orders");
    long logId = log.logId();
    var opened = (SessionResponse.SessionOpened) process.getNode().getClient()
        .commitCommand(log, new SessionCommand.OpenSession(""), Duration.ofSeconds(30)).join();
    var append = new LogRequest.Append(logId, opened.sessionId(), 0, LogRequest.NO_NUMBER, LogRequest.NO_NUMBER);
    var failingCondition = new BatchCondition(0, 1, 5, BatchCondition.NO_OFFSET, 0, false);
    CompletableFuture<Boolean> isPoolReleased = new CompletableFuture<>();
    CompletableFuture<Response> response = new CompletableFuture<>();
    try {
      for (int index = 0; index < Runtime.getRuntime().availableProcessors() + 2; index++) {
        NodeEnvironment.COMPUTE_POOL.execute(isPoolReleased::join);
      }
      process.getNode().getReplica(logId).orElseThrow().submitBatch(
          new Proposal.Batch(append, createBatch(2), 1000, List.of(failingCondition), null, response::complete));

      assertThatThrownBy(() -> response.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      assertThat(client.getAdmin().getOffsets("orders").endOffset()).isZero();
    } finally {
      isPoolReleased.complete(true);
    }
    assertThat(response.join()).isInstanceOf(SessionResponse.PartlyAppended.class);
    assertThat(client.getAdmin().getOffsets("orders").endOffset()).isOne();
  }

  private static ByteBuf createBatch(int recordCount) {
    RecordBatchBuilder builder = new RecordBatchBuilder(Unpooled.buffer());
    for (int index = 0; index < recordCount; index++) {
      builder.addRecord(0, null, new byte[1000], List.of());
    }
    ByteBuf batch = builder.finishBatch();
    RecordBatches.compressBatch(batch, 0, Compression.GZIP);
    return batch;
  }
}
