package io.tidemark.bench.load;

import io.tidemark.bench.verify.ReadVerifier;
import io.tidemark.client.BelowFloorException;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** After the load, reads again all that the logs retain, and checks the error for what they no longer do. */
final class FinalRead {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final RunContext context;
  private final TidemarkClient client;

  FinalRead(RunContext context, TidemarkClient client) {
    this.context = context;
    this.client = client;
  }

  /** Returns the number of records that every chosen replica returned. */
  long verifyLog(BenchLog log) throws IOException, InterruptedException {
    if (RetentionDriver.checkOffsets(client, log).floorOffset() > 0) {
      new SnapshotChecker(context, client, log).restoreFromStart();
    }
    List<Integer> nodeIds = context.options.readEveryReplica()
        ? client.getAdmin().resolveLog(log.name()).replicas().stream().map(NodeInfo::nodeId).toList()
        : List.of(0);
    AtomicLong recordCount = new AtomicLong(Long.MAX_VALUE);
    TaskGroup.runForEach(nodeIds, nodeId -> () -> recordCount.accumulateAndGet(readReplica(log, nodeId), Math::min));
    return recordCount.get();
  }

  /** Verifies the records from the position of {@code reader} to its end. */
  static void verifyRecords(BenchLog log, LogReader reader) {
    ReadVerifier verifier = new ReadVerifier(log.history(), reader.getNextOffset());
    while (!reader.isAtEnd()) {
      CursorView.verifyBatch(reader.poll(POLL_TIMEOUT), verifier, _ -> {});
    }
  }

  private long readReplica(BenchLog log, int nodeId) {
    while (true) {
      try (LogReader reader = log.history().checkEndOffset(
          () -> client.openReader(log.name(), ReadOptions.fromFloor().node(nodeId)), LogReader::getEndOffset)) {
        long startOffset = reader.getNextOffset();
        log.retention().checkFloor(startOffset);
        verifyRecords(log, reader);
        return reader.getNextOffset() - startOffset;
      } catch (BelowFloorException e) {
        // The last cuts of the run may commit during this read.
        log.retention().checkFloor(e.getFloorOffset());
      }
    }
  }
}
