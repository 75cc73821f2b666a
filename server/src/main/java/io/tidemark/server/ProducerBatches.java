package io.tidemark.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Proposal;
import io.tidemark.core.session.ProducerTable;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.record.ProducerBatch;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.Responder;
import java.util.Objects;

/** Proposes the batches of Kafka producers. */
final class ProducerBatches {
  private ProducerBatches() {}

  static void submitBatch(LogReplica replica, long logId, ByteBuf bytes, Responder responder) {
    if (logId == LogDescriptor.METADATA_LOG_ID) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, "only nodes write to the metadata log"));
      return;
    }
    ProducerBatch batch;
    try {
      batch = ProducerBatch.parseBatch(bytes);
    } catch (MalformedDataException e) {
      responder.respond(Failure.of(ErrorCode.MALFORMED_REQUEST, Objects.requireNonNull(e.getMessage())));
      return;
    }
    LogRequest.Append append = ProducerTable.createAppend(logId, batch);
    if (batch.producerId() < 0 || batch.epoch() == 0) {
      replica.submitBatch(new Proposal.Batch(append, bytes.retain(), batch.largestRecordBytes(), responder::respond));
      return;
    }
    // A client that bumps its epoch numbers its records from 0 again, including those that may be stored.
    var close = new LogRequest.Control(logId, 0, "producer:" + batch.producerId(),
        new Command.CloseSession(append.sessionId()));
    replica.submitRequest(close, Unpooled.EMPTY_BUFFER, (response, _) -> responder
        .respond(response instanceof Failure ? response : ProducerTable.createClosedFailure(batch.producerId())));
  }
}
