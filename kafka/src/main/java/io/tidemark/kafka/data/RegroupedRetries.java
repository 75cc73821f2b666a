package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.session.ProducerTable;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.ProducerBatch;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Completes a retry that overlaps stored batches, by comparing its records with theirs. Sarama, for one, groups its
 * records anew under their original sequences, and never recovers from a refusal. It can also send new records under
 * sequence 0, behind one of its internal markers, so a sequence alone never proves that its records are stored.
 */
record RegroupedRetries(Caller caller) {
  private static final Response STORED = new SessionResponse.Appended(ProducerTable.UNKNOWN_OFFSET);

  /** Completes on the loop with the outcome of {@code attempt}, unless that is the refusal of an overlap. */
  CompletableFuture<Response> completeOverlap(Response.LogLocation location, ByteBuf batch, ProducerHeader header,
      CompletableFuture<Response> attempt) {
    batch.retain();
    return attempt.thenApply(response -> isConfirmedBySequenceAlone(response)
        ? Failure.of(ErrorCode.OUTCOME_UNKNOWN, "sequence " + header.sequence() + " of producer " + header.producerId()
            + " is older than its last stored batches, and the records may not be stored").toConclusive()
        : response)
        .thenCompose(response -> mayBeOverlap(response) && caller.getClusterFormat() >= FormatVersion.V4
            ? completeBatch(location, batch, header, response)
            : CompletableFuture.completedFuture(response))
        .whenCompleteAsync((_, _) -> batch.release(), caller.getChannel());
  }

  private static boolean isConfirmedBySequenceAlone(Response response) {
    return response instanceof SessionResponse.Appended appended
        && appended.baseOffset() == ProducerTable.UNKNOWN_OFFSET;
  }

  private static boolean mayBeOverlap(Response response) {
    return response instanceof Failure failure
        && (failure.code() == ErrorCode.INVALID_ARGUMENT || failure.code() == ErrorCode.OUTCOME_UNKNOWN);
  }

  /**
   * Stores the records of {@code batch} that follow the stored ones, if the others equal those. Otherwise completes
   * with {@code refusal}.
   */
  private CompletableFuture<Response> completeBatch(Response.LogLocation location, ByteBuf batch, ProducerHeader header,
      Response refusal) {
    return Futures.chainResponse(caller.queryLog(location, new Query.DescribeProducer(header.producerId())),
        SessionResponse.ProducerDescribed.class, producer -> {
          int overlapCount = (producer.nextSequence() - header.sequence()) & Integer.MAX_VALUE;
          if (producer.epoch() != header.epoch() || overlapCount == 0) {
            return CompletableFuture.completedFuture(refusal);
          }
          var stored = new StoredRecords(caller, location.logId());
          return stored.readBatches(producer.baseOffsets(), overlapCount)
              .thenComposeAsync(response -> {
                if (response instanceof Failure failure) {
                  return failure.code() == ErrorCode.BELOW_FLOOR
                      && startsWithBatch(batch, overlapCount, producer.lastContentHash())
                          ? submitSuffix(location, batch, overlapCount)
                          : CompletableFuture.completedFuture(response);
                }
                return matchesOverlap(batch, stored.getDigests(), overlapCount)
                    ? submitSuffix(location, batch, overlapCount)
                    : CompletableFuture.completedFuture(refusal);
              }, caller.getChannel());
        });
  }

  private static boolean matchesOverlap(ByteBuf batch, List<StoredRecords.Digest> stored, int overlapCount) {
    int startIndex = stored.size() - overlapCount;
    if (startIndex < 0) {
      return false;
    }
    List<StoredRecords.Digest> sent = StoredRecords.computeDigests(batch);
    int commonCount = Math.min(overlapCount, sent.size());
    return sent.subList(0, commonCount).equals(stored.subList(startIndex, startIndex + commonCount));
  }

  /** Returns whether the first {@code prefixCount} records have {@code contentHash}, which outlasts a cut. */
  private static boolean startsWithBatch(ByteBuf batch, int prefixCount, long contentHash) {
    int recordCount = ProduceHandler.readHeader(batch).recordCount();
    if (prefixCount > recordCount) {
      return false;
    }
    BitSet removedIndexes = new BitSet();
    removedIndexes.set(prefixCount, recordCount);
    ByteBuf prefix = Unpooled.buffer();
    try {
      return ProducerBatch.parseBatch(RecordBatches.copyBatchWithout(batch, removedIndexes, prefix))
          .contentHash() == contentHash;
    } finally {
      prefix.release();
    }
  }

  private CompletableFuture<Response> submitSuffix(Response.LogLocation location, ByteBuf batch, int overlapCount) {
    if (overlapCount >= ProduceHandler.readHeader(batch).recordCount()) {
      return CompletableFuture.completedFuture(STORED);
    }
    ByteBuf suffix = ProducerBatch.copySuffix(batch, overlapCount, Unpooled.buffer());
    // Another attempt may have stored further records meanwhile, which the client's next retry finds.
    return caller.getChannel().submitRequest(new LogRequest.Produce(location.logId()), suffix)
        .thenApply(response -> mayBeOverlap(response) ? Failure.of(ErrorCode.OVERLOADED, ((Failure) response).message())
            : response instanceof Failure ? response : STORED)
        .whenComplete((_, _) -> suffix.release());
  }
}
