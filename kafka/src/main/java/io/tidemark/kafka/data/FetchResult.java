package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.ResponseWriter;
import java.util.List;

/** The answer to a fetch for one partition. {@code visibleOffset} is -1 if it is unknown. */
record FetchResult(KafkaError error, long visibleOffset, int preferredReplicaId, List<ByteBuf> batches) {
  FetchResult withError(KafkaError newError) {
    return new FetchResult(newError, visibleOffset, preferredReplicaId, batches);
  }

  long sumBatchBytes() {
    long sizeBytes = 0;
    for (ByteBuf buffer : batches) {
      sizeBytes += buffer.readableBytes();
    }
    return sizeBytes;
  }

  static void writeResults(ResponseWriter output, List<Partition<FetchResult>> results) {
    output.writeThrottleTime(1);
    if (output.hasVersion(7)) {
      output.writeError(KafkaError.NONE).writeInt(0); // Session id 0 keeps the client on full fetches.
    }
    output.writePartitions(results, result -> output.writeError(result.error())
        .writeLong(result.visibleOffset()) // High watermark.
        .writeLong(result.visibleOffset()) // Last stable offset.
        .writeLongSince(5, -1) // Log start offset.
        .writeInt(0) // Aborted transactions.
        .writeIntSince(11, result.preferredReplicaId()).writeRecords(result.batches()));
  }
}
