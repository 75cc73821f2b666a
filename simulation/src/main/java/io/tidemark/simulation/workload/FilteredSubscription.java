package io.tidemark.simulation.workload;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.simulation.invariant.InvariantViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/** Checks that the scanned ranges adjoin, and that each holds exactly its committed matches with all their fields. */
final class FilteredSubscription implements SubscriptionListener {
  /** The start is drawn from outside the log too, and the log or its consumer can be removed. */
  private static final Set<ErrorCode> EXPECTED_CODES = Set.of(ErrorCode.BELOW_FLOOR, ErrorCode.OFFSET_OUT_OF_RANGE,
      ErrorCode.UNKNOWN_LOG, ErrorCode.CLOSED);

  private final Actor owner;
  private final RecordFilter filter;
  private final LongConsumer onRecord;
  private final AsyncSubscription subscription;
  private long nextOffset;
  private boolean hasFailed;

  private record Content(long offset, String fields) {}

  /** {@code filter} has a key prefix, shards or both. {@code onRecord} gets the offset of each record. */
  FilteredSubscription(Actor owner, RecordFilter filter, long startOffset, LongConsumer onRecord) {
    this.owner = owner;
    this.filter = filter;
    this.onRecord = onRecord;
    nextOffset = owner.context.log().resolveOffset(startOffset);
    subscription = owner.client.getAsyncClient().subscribe(owner.context.log(),
        SubscriptionSpec.followFrom(startOffset).withFilter(filter), this);
  }

  /** Returns the offsets of the committed records that match {@code filter}. */
  static List<Long> listMatches(WorkloadContext context, RecordFilter filter, long fromOffset, long toOffset) {
    return listCommitted(context, filter, fromOffset, toOffset).stream().map(Content::offset).toList();
  }

  long getNextOffset() {
    return nextOffset;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  void close() {
    subscription.close();
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    List<Content> expected = listCommitted(owner.context, filter, fromOffset, toOffset);
    List<Content> actual = decodeRecords(batches, _ -> true);
    if (fromOffset != nextOffset || toOffset <= fromOffset || !actual.equals(expected)
        || toOffset > owner.context.getCommittedLog().getCommitOffset()) {
      throw new InvariantViolation("FiltersAreExact", "a reader of " + filter + " at offset " + nextOffset
          + " was given [" + fromOffset + ", " + toOffset + ") with " + actual + ", expected " + expected, null);
    }
    nextOffset = toOffset;
    actual.forEach(record -> onRecord.accept(record.offset()));
    int byteCount = batches.readableBytes();
    owner.scheduleStep(() -> subscription.returnCredit(byteCount));
  }

  @Override
  public void onFailure(TidemarkException exception) {
    if (!Failures.isTransient(exception.getFailure()) && !EXPECTED_CODES.contains(exception.getCode())) {
      throw new InvariantViolation("FiltersAreExact", "a reader of " + filter + " failed", exception);
    }
    hasFailed = true;
  }

  private static List<Content> listCommitted(WorkloadContext context, RecordFilter filter, long fromOffset,
      long toOffset) {
    return context.getCommittedLog().listBatches(fromOffset, toOffset).stream()
        .flatMap(batch -> decodeRecords(batch,
            record -> record.getOffset() >= fromOffset && record.getOffset() < toOffset && isMatch(filter, record))
            .stream())
        .toList();
  }

  /** Does not use the product's matcher, which is under test. */
  private static boolean isMatch(RecordFilter filter, RecordCursor record) {
    byte[] key = record.copyKey();
    CRC32C checksum = new CRC32C();
    checksum.update(Objects.requireNonNullElse(key, new byte[0]));
    long hash = key == null ? record.getOffset() : checksum.getValue();
    return (filter.shardCount() == 0 || filter.shardIndexes().contains((int) (hash % filter.shardCount())))
        && filter.keyPrefix().map(prefix -> key != null && key.length >= prefix.length
            && Arrays.equals(Arrays.copyOf(key, prefix.length), prefix)).orElse(true);
  }

  private static List<Content> decodeRecords(ByteBuf batches, Predicate<RecordCursor> isSelected) {
    List<Content> records = new ArrayList<>();
    for (RecordCursor cursor = new RecordCursor(batches.nioBuffer()); cursor.advance();) {
      if (isSelected.test(cursor)) {
        records.add(new Content(cursor.getOffset(), cursor.getTimestamp() + " " + Arrays.toString(cursor.copyKey())
            + " "
            + cursor.getValueLength() + " bytes with hash " + Arrays.hashCode(cursor.copyValue()) + " "
            + cursor.copyHeaders().stream().map(header -> header.name() + Arrays.toString(header.value())).toList()));
      }
    }
    return records;
  }
}
