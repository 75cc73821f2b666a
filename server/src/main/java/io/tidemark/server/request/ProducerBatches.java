package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.session.ProducerTable;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.BatchTooLargeException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.ProducerBatch;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.runtime.Responder;
import java.util.List;
import java.util.Objects;

/** Proposes the batches of Kafka producers. */
final class ProducerBatches {
  private ProducerBatches() {}

  static void submitBatch(LogReplica replica, LogRequest.Produce request, ByteBuf bytes, Responder responder) {
    if (request.logId() == LogDescriptor.METADATA_LOG_ID) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, "only nodes write to the metadata log"));
      return;
    }
    ProducerBatch batch;
    try {
      batch = ProducerBatch.parseBatch(bytes);
    } catch (CodecUnavailableException e) {
      responder.respond(Failure.createCodecRefusal(e));
      return;
    } catch (MalformedDataException e) {
      ErrorCode code = e instanceof BatchTooLargeException ? ErrorCode.RECORD_TOO_LARGE : ErrorCode.MALFORMED_REQUEST;
      responder.respond(Failure.of(code, Objects.requireNonNull(e.getMessage())));
      return;
    }
    if (request.assignedSequence().isPresent()) {
      LogRequest.ProducerSequence assigned = request.assignedSequence().get();
      if (assigned.producerId() < 0 || assigned.producerId() == Long.MAX_VALUE || assigned.sequence() < 0) {
        responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, assigned + " is out of range"));
        return;
      }
      batch = batch.withSequence(assigned.producerId(), assigned.sequence());
    }
    LogRequest.Append append = ProducerTable.createAppend(request.logId(), batch, request.acknowledgedEndOffset());
    replica.submitBatch(new Proposal.Batch(append, bytes.retain(), batch.largestRecordBytes(), List.of(), null,
        request.claim(), responder::respond));
  }
}
