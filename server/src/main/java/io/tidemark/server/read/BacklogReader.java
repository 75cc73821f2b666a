package io.tidemark.server.read;

import io.netty.buffer.Unpooled;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import io.tidemark.server.read.RecordSource.ReadResult;
import io.tidemark.server.runtime.Deadlines;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Reads for the subscriptions that are behind or fetch blocks: at once from the tail cache, and otherwise through
 * {@link DiskReads}, which never enter that cache. It checks each result against the floor and the evictions. Used on
 * the source's event loop.
 */
final class BacklogReader {
  static final int MIN_READ_BYTES = 256 << 10;
  static final int MAX_READ_BYTES = 4 << 20;

  private final RecordSource source;
  private final DiskReads offsetReads;
  private final DiskReads positionReads;

  BacklogReader(RecordSource source, ReadContext context, IntSupplier getReaderCount) {
    this.source = source;
    offsetReads = new DiskReads(RecordChunk.Key.OFFSET, context, source::readRecords, getReaderCount,
        (read, result) -> deliverChunks(read, result, false));
    positionReads = new DiskReads(RecordChunk.Key.POSITION, context,
        (position, maxBytes, onRead) -> getBlocks().readStoredEntries(position, maxBytes, onRead), getReaderCount,
        (read, result) -> deliverChunks(read, result, false));
  }

  /** Ends in one call of the subscription's {@code onReadCompleted}, {@code resumeRead} or {@code refuseRead}. */
  void startRead(PendingRead read) {
    BlockCursor.Fetch fetch = read.fetch();
    if (fetch != null && getBlocks().isStored(fetch.position())) {
      if (getBlocks().isPositionCached(fetch.position())) {
        getBlocks().readStoredEntries(fetch.position(),
            (int) Math.min(read.maxBytes(), fetch.endPosition() - fetch.position()),
            result -> deliverChunks(read, result, true));
      } else {
        positionReads.addRead(read, fetch.position());
      }
    } else if (checkRead(read, read.offset())) {
      if (fetch == null) {
        readFromOffset(read);
      } else {
        findBlock(read, fetch.position());
      }
    }
  }

  /** Returns whether {@code subscription} may read {@code offset}. If not, {@code onRefused} gets the reason. */
  boolean checkOffset(Subscription subscription, long offset, Consumer<Failure> onRefused) {
    String consumerName = subscription.getRequest().consumerName();
    Optional<Failure> failure = source.checkRead(offset, consumerName);
    failure.ifPresent(refusal -> source.explainRefusal(offset, consumerName, refusal, onRefused));
    return failure.isEmpty();
  }

  void close() {
    offsetReads.close();
    positionReads.close();
  }

  void cancelRead(Subscription subscription) {
    offsetReads.cancelRead(subscription);
    positionReads.cancelRead(subscription);
  }

  /** Returns when {@link #checkTimeout} would fail the waiting readers. */
  OptionalLong getDeadlineNanos() {
    return Deadlines.findEarliest(offsetReads.getDeadlineNanos(), positionReads.getDeadlineNanos());
  }

  /** Sends the waiting readers elsewhere if the disk is blocked. */
  void checkTimeout(long nowNanos) {
    for (DiskReads reads : List.of(offsetReads, positionReads)) {
      reads.removeExpiredReads(nowNanos).forEach(read -> read.subscription().fail(source.createUnavailableFailure()));
    }
  }

  private BlockSource getBlocks() {
    return source.findBlockSource().orElseThrow();
  }

  private boolean checkRead(PendingRead read, long offset) {
    return checkOffset(read.subscription(), offset, failure -> read.subscription().refuseRead(read, failure));
  }

  /** Continues a request whose position is unknown or no longer stored, from its offset. */
  private void findBlock(PendingRead read, long position) {
    long endOffset = source.getVisibleOffset();
    if (read.offset() >= endOffset) {
      long epochId = source.findLeaderEpochId(endOffset);
      long endPosition = getBlocks().getVisiblePosition();
      deliverChunks(read, new ReadResult(List.of(new RecordChunk(endOffset, endOffset, epochId, Unpooled.EMPTY_BUFFER,
          new RecordChunk.Span(endPosition, endPosition, epochId))), 0), false);
    } else if (position == FetchBlocks.AT_OFFSET
        || !getBlocks().readArchivedEntries(position, read.offset(), result -> deliverChunks(read, result, false))) {
      readFromOffset(read);
    }
  }

  private void readFromOffset(PendingRead read) {
    Subscription subscription = read.subscription();
    long offset = read.offset();
    if (!source.prepareRead(offset, canRetry -> retryRead(read, canRetry))) {
      subscription.getEventLoop().execute(subscription::onReadDeferred);
    } else if (source.isCached(offset)) {
      boolean hasSingleCopy = source.hasSingleCopy(offset);
      source.readRecords(offset, read.maxBytes(), result -> deliverChunks(read, result, hasSingleCopy));
    } else {
      offsetReads.addRead(read, offset);
    }
  }

  private void retryRead(PendingRead read, boolean canRetry) {
    Subscription subscription = read.subscription();
    if (canRetry) {
      subscription.getEventLoop().execute(subscription::resumeRead);
    } else if (checkRead(read, read.offset())) {
      subscription.fail(source.createUnavailableFailure());
    }
  }

  private void deliverChunks(PendingRead read, ReadResult result, boolean isCached) {
    Subscription subscription = read.subscription();
    if (!checkRead(read, findFirstOffset(read, result.chunks()))) {
      return;
    }
    List<RecordChunk> chunks = read.fetch() != null
        ? retainRequestedChunks(read.fetch(), result.chunks())
        : result.chunks().stream().filter(chunk -> chunk.endOffset() > read.offset())
            .map(chunk -> chunk.retainFrom(read.offset())).toList();
    if (chunks.isEmpty()) {
      // The record exists but is damaged or not stored here, so another source must serve it.
      subscription.refuseRead(read, result.failure().orElseGet(source::createUnavailableFailure));
    } else {
      SourceState state = SourceState.capture(source);
      subscription.getEventLoop().execute(() -> subscription.onReadCompleted(read, chunks, state, isCached));
    }
  }

  private static List<RecordChunk> retainRequestedChunks(BlockCursor.Fetch fetch, List<RecordChunk> chunks) {
    int count = Math.min(1, chunks.size());
    while (count < chunks.size() && (fetch.position() == FetchBlocks.AT_OFFSET
        || chunks.get(count).getSpan().fromPosition() < fetch.endPosition())) {
      count++;
    }
    return RecordChunk.retainPrefix(chunks.subList(0, count), Integer.MAX_VALUE);
  }

  /** A request for blocks may name an offset far below its position, which the floor may have passed since. */
  private static long findFirstOffset(PendingRead read, List<RecordChunk> chunks) {
    if (read.fetch() == null || chunks.isEmpty()) {
      return read.offset();
    }
    RecordChunk first = chunks.getFirst();
    long skippedBytes = read.fetch().position() - first.getSpan().fromPosition();
    return skippedBytes < 0
        ? read.offset()
        : Math.max(read.offset(), skippedBytes == 0 ? first.firstOffset() : first.endOffset());
  }
}
