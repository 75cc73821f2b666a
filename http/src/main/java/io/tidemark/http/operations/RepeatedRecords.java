package io.tidemark.http.operations;

import io.tidemark.api.DuplicateCheck;
import io.tidemark.api.RecordSearch;
import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkClient;
import io.tidemark.http.exchange.Exchange;
import io.tidemark.http.routing.IdlePool;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the {@link DuplicateCheck} of a request within the memory for reads.
 *
 * @param nodeClients have the node's own rights, because a producer need not have the right to read
 */
record RepeatedRecords(IdlePool<String, TidemarkClient> nodeClients, RecordMemory recordMemory) {
  /** Throws unless {@code opened} has stored {@code records}, which are numbered from {@code firstNumber}. */
  void requireStored(String logName, AppendSession opened, List<NewRecord> records, long firstNumber,
      Exchange exchange) {
    if (records.isEmpty()) {
      return;
    }
    try (var lease = nodeClients.acquireLease("");
        var check = new DuplicateCheck(opened.getSequenceRanges(), opened.getLastNumber(), opened.createNumberLookup(),
            createSource(lease.getValue(), logName, exchange))) {
      check.checkRecords(firstNumber, records);
    }
  }

  /** The request writes nothing during the check, so its progress is the number of batches. */
  private RecordSearch.Source createSource(TidemarkClient client, String logName, Exchange exchange) {
    AtomicLong batchCount = new AtomicLong();
    return new RecordSearch.Source() {
      @Override
      public LogReader openReader(long offset) {
        return client.openReader(logName, ReadOptions.fromOffset(offset).positionToken(PositionToken.ANY),
            recordMemory.createReadMemory(exchange, batchCount::get));
      }

      @Override
      public Runnable reserveHeap(RecordBatch batch) {
        batchCount.incrementAndGet();
        return recordMemory.reserveHeap(batch, exchange)::close;
      }
    };
  }
}
