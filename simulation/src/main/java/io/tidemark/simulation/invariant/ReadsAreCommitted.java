package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordBatches;

/** Every batch that any node sends to a reader is committed at that offset with those bytes. */
final class ReadsAreCommitted extends Invariant {
  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    // FilteredReader checks the batches that a filter has built.
    if (response instanceof ReadResponse.BlockData || response instanceof ReadResponse.Records
        && !(request.message() instanceof LogRequest.Subscribe subscribe && !subscribe.filter().matchesAll())) {
      for (int start = 0; start < payload.writerIndex(); start += RecordBatches.getSize(payload, start)) {
        long baseOffset = RecordBatches.getBaseOffset(payload, start);
        ByteBuf committed = log.findBatch(baseOffset);
        require(committed != null && committed.equals(payload.slice(start, RecordBatches.getSize(payload, start))),
            "%s was sent a batch at offset %s that is not committed there; the commit offset is %s", request.message(),
            baseOffset, log.getCommitOffset());
      }
    }
  }
}
