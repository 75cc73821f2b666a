package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.model.NumberRange;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.MetadataLogDefinition;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.Connection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Validates batches on their connection's event loop, and submits them to the replica. */
final class AppendHandlers {
  private AppendHandlers() {}

  static void registerHandlers(RequestTable.Builder table) {
    table.addUncountedHandler(LogRequest.Append.class, (request, context) -> routeBatch(request, context,
        replica -> submitAppend(replica, request, List.of(), context.payload(), context.responder())));
    table.addUncountedHandler(LogRequest.ConditionalAppend.class, (request, context) -> routeBatch(request, context,
        replica -> submitAppend(replica, request.append(), request.conditions(), context.payload(),
            context.responder())));
    table.addUncountedHandler(LogRequest.Produce.class, (request, context) -> routeBatch(request, context,
        replica -> ProducerBatches.submitBatch(replica, request, context.payload(), context.responder())));
    table.addHandler(LogRequest.ClaimProducer.class, (request, context) -> context.client().getRouter()
        .routeRequest(request, context, replica -> replica.claimProducer(request, context.responder())));
  }

  private static void routeBatch(LogRequest request, RequestContext context, Consumer<LogReplica> validateAndSubmit) {
    ClientState client = context.client();
    Connection connection = context.connection();
    client.getRouter().routeRequest(request, context, replica -> {
      client.placeProducer(connection, request.logId(), RecordBatches.isCompressed(context.payload()));
      client.getValidationQueue().submitBatch(connection::getEventLoop, context.payload(), context.responder(),
          connection::close, () -> validateAndSubmit.accept(replica));
    });
  }

  private static void submitAppend(LogReplica replica, LogRequest.Append append, List<BatchCondition> conditions,
      ByteBuf batch, Responder responder) {
    if (append.sessionId() < 0) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, "sessionId=" + append.sessionId() + " is negative"));
      return;
    }
    int largestRecordBytes;
    try {
      largestRecordBytes = RecordBatches.validateBatch(batch);
      NumberRange.validateRanges(append.numberRanges(), RecordBatches.getRecordCount(batch, batch.readerIndex()),
          append.firstNumber(), append.lastNumber());
      validateConditions(append, conditions, RecordBatches.getRecordCount(batch, batch.readerIndex()));
      if (append.logId() == LogDescriptor.METADATA_LOG_ID) {
        validateCatalogRecords(batch);
      }
    } catch (CodecUnavailableException e) {
      responder.respond(Failure.createCodecRefusal(e));
      return;
    } catch (MalformedDataException e) {
      responder.respond(Failure.of(ErrorCode.MALFORMED_REQUEST, Objects.requireNonNull(e.getMessage())));
      return;
    }
    replica.submitBatch(
        new Proposal.Batch(append, batch.retain(), largestRecordBytes, conditions, null, responder::respond));
  }

  private static void validateConditions(LogRequest.Append append, List<BatchCondition> conditions, int recordCount) {
    if (conditions.isEmpty()) {
      return;
    }
    BatchCondition.validateConditions(conditions, recordCount);
    if (append.lastNumber() != LogRequest.NO_NUMBER && conditions.getFirst().recordCount() != recordCount) {
      throw new MalformedDataException(
          "a batch with numbers must have one condition for all its " + recordCount + " records");
    }
  }

  /**
   * Checks a valid batch for the metadata log. One record that no node can decode would block every node's catalog.
   *
   * @throws MalformedDataException if a value is not a catalog record
   */
  private static void validateCatalogRecords(ByteBuf batch) {
    for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
      if (cursor.getValueLength() < 0 || cursor.getValueLength() > CatalogRecord.MAX_ENCODED_BYTES) {
        throw new MalformedDataException("a value of length " + cursor.getValueLength() + " is not a record of log "
            + MetadataLogDefinition.NAME);
      }
      CatalogRecord.CODEC.decode(Objects.requireNonNull(cursor.copyValue()));
    }
  }
}
