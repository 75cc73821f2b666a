package io.tidemark.http.operations;

import io.tidemark.api.OperationFailure;
import io.tidemark.client.ReadMemory;
import io.tidemark.client.RecordBatch;
import io.tidemark.http.exchange.Exchange;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.record.LargeBatchPermits;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.MemoryQuota;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Makes reads take turns with the memory for their records, whose size is known only once they arrive. Thread-safe. */
public final class RecordMemory {
  private final NodeResources resources;
  private final long heapBytes = Runtime.getRuntime().maxMemory();

  public RecordMemory(NodeResources resources) {
    this.resources = resources;
  }

  ReadMemory createReadMemory(Exchange exchange) {
    return createReadMemory(exchange, exchange::getWriteProgress);
  }

  ReadMemory createReadMemory(Exchange exchange, LongSupplier getProgress) {
    return new ReadMemory(resources.getHttpReceiveQuota(), getProgress, exchange::closeConnection);
  }

  /** Waits for the heap that iterating {@code batch} needs. */
  MemoryQuota.Reservation reserveHeap(RecordBatch batch, Exchange exchange) {
    long sizeBytes;
    // Measuring a batch decompresses it.
    LargeBatchPermits.acquirePermit();
    try {
      sizeBytes = batch.estimateIterationBytes();
    } finally {
      LargeBatchPermits.releasePermit();
    }
    if (sizeBytes > heapBytes / 2) {
      throw new OperationFailure(ErrorCode.LIMIT_EXCEEDED.name(), "a record between the offsets " + batch.firstOffset()
          + " and " + batch.nextOffset() + " needs " + Units.formatSize(sizeBytes)
          + ", more than half of this node's heap; read it with another client, or give the node a larger heap");
    }
    MemoryQuota.Reservation reservation = resources.getHttpRecordQuota().reserve(sizeBytes);
    CompletableFuture<Void> granted = new CompletableFuture<>();
    reservation.runWhenGranted(() -> granted.complete(null));
    granted.join();
    reservation.watchProgress(exchange::getWriteProgress, exchange::closeConnection);
    return reservation;
  }
}
