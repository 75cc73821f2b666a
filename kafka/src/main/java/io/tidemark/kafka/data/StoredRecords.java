package io.tidemark.kafka.data;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.BatchScan;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads the last records that a log has stored of a producer, to compare a retry that has another form with them. */
final class StoredRecords {
  /** Covers the key, the value and the headers. Clients give a retry new timestamps. */
  record Digest(boolean hasKey, long hash) {}

  private final Caller caller;
  private final long logId;
  private final List<Digest> digests = new ArrayList<>();

  StoredRecords(Caller caller, long logId) {
    this.caller = caller;
    this.logId = logId;
  }

  /** Throws as {@link RecordCursor#advance} does. */
  static List<Digest> computeDigests(ByteBuf batch) {
    List<Digest> result = new ArrayList<>();
    visitDigests(batch, result::add);
    return result;
  }

  /** Throws as {@link RecordCursor#advance} does. */
  static void visitDigests(ByteBuf batch, Consumer<Digest> visitor) {
    MessageDigest sha256 = Checksums.createSha256();
    for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
      sha256.update(cursor.getBuffer().slice(cursor.getKeyIndex(), cursor.getEndIndex() - cursor.getKeyIndex()));
      visitor.accept(new Digest(cursor.getKeyLength() >= 0, ByteBuffer.wrap(sha256.digest()).getLong()));
    }
  }

  /**
   * Reads the batches at {@code baseOffsets} from the last one backward, until it has {@code minRecordCount} records.
   * Completes with {@link Response#DONE} or a failure.
   */
  CompletableFuture<Response> readBatches(List<Long> baseOffsets, int minRecordCount) {
    if (baseOffsets.isEmpty() || digests.size() >= minRecordCount) {
      return CompletableFuture.completedFuture(Response.DONE);
    }
    return Futures.chainResponse(BatchScan.scanLog(caller, logId, baseOffsets.getLast(), 0, (batch, _, _) -> {
      digests.addAll(0, computeDigests(batch));
      return false;
    }), Response.class, _ -> readBatches(baseOffsets.subList(0, baseOffsets.size() - 1), minRecordCount));
  }

  /** Returns the records that were read, in the order of the log. */
  List<Digest> getDigests() {
    return digests;
  }
}
