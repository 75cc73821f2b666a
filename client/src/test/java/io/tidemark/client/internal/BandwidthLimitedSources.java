package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.client.internal.ScriptedCluster.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.Blocks;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongBinaryOperator;

/** Answers the subscriptions of a {@link ScriptedCluster} over links of limited bandwidth. An entry has one record. */
final class BandwidthLimitedSources {
  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  /** Indexed by node id, as is {@link #sentBytes}. */
  final int[] bytesPerMilli = {0, 9_000, 9_000, 9_000, 9_000, 9_000};
  final long[] sentBytes = new long[bytesPerMilli.length];
  final List<Stream> streams = new ArrayList<>();
  /** Maps a node id and an offset to the leader epoch id of that record. */
  LongBinaryOperator leaderEpochIds = (nodeId, offset) -> 1;
  boolean servesBlocks = true;
  long endOffset;
  int fetchCount;

  private final ScriptedCluster cluster;
  private final byte[] batch;

  private record Frame(ReadResponse header, byte[] payload) {}

  final class Stream {
    final Request request;
    private final Deque<Frame> frames = new ArrayDeque<>();
    /** What remains of each open request. */
    private final Map<Long, FetchBlocks> fetches = new LinkedHashMap<>();
    private long nextOffset;
    private boolean fetchesBlocks;
    private boolean hasExhaustedCredit;
    private long creditBytes;
    private long transmittedBytes;

    Stream(Request request, LogRequest.Subscribe subscribe) {
      this.request = request;
      nextOffset = subscribe.fromOffset();
      creditBytes = subscribe.creditBytes();
    }

    private long getEpochId(long offset) {
      return leaderEpochIds.applyAsLong(request.getNodeId(), offset);
    }

    /** Returns batches of one leadership from {@code fromOffset} on, and spends their credit. */
    private ByteBuf takeBatches(long fromOffset, long toOffset) {
      ByteBuf payload = Unpooled.buffer();
      for (long offset = fromOffset; offset < toOffset && getEpochId(offset) == getEpochId(fromOffset)
          && payload.readableBytes() < Math.min(creditBytes, MAX_MESSAGE_BYTES); offset++) {
        RecordBatches.setBaseOffset(payload.writeBytes(batch), payload.writerIndex() - batch.length, offset);
      }
      creditBytes -= payload.readableBytes();
      return payload;
    }

    private void queueRecords() {
      ByteBuf payload = takeBatches(nextOffset, endOffset);
      frames.add(new Frame(
          new ReadResponse.Records(endOffset, false, getEpochId(nextOffset), hasExhaustedCredit || !frames.isEmpty()),
          ByteBufUtil.getBytes(payload)));
      nextOffset += payload.readableBytes() / batch.length;
      hasExhaustedCredit = creditBytes <= 0;
    }

    private void queueParts(FetchBlocks fetch) {
      boolean isAtOffset = fetch.fromPosition() == FetchBlocks.AT_OFFSET;
      long position = isAtOffset ? fetch.fromOffset() * batch.length : fetch.fromPosition();
      long endPosition = isAtOffset ? Blocks.findEndPosition(position) : fetch.endPosition();
      while (creditBytes > 0 && position < Math.min(endPosition, endOffset * batch.length)) {
        long firstOffset = (position + batch.length - 1) / batch.length;
        ByteBuf payload =
            takeBatches(firstOffset, Math.min(endOffset, (endPosition + batch.length - 1) / batch.length));
        long partEndOffset = firstOffset + payload.readableBytes() / batch.length;
        var part = new BlockPart(position, Math.min(endPosition, partEndOffset * batch.length), firstOffset,
            partEndOffset, getEpochId(firstOffset - 1), getEpochId(partEndOffset - 1), false, 0);
        frames.add(new Frame(new ReadResponse.BlockData(fetch.fetchId(), part.withChecksum(List.of(payload)), endOffset,
            endOffset * batch.length), ByteBufUtil.getBytes(payload)));
        position = part.endPosition();
      }
      fetches.put(fetch.fetchId(), new FetchBlocks(fetch.fetchId(), position, endPosition, fetch.fromOffset()));
      fetches.values().removeIf(open -> open.fromPosition() == open.endPosition());
    }

    private void transmitFrames() {
      while (!fetchesBlocks && creditBytes > 0 && nextOffset < endOffset) {
        queueRecords();
      }
      List.copyOf(fetches.values()).forEach(this::queueParts);
      transmittedBytes += bytesPerMilli[request.getNodeId()];
      while (!frames.isEmpty() && frames.element().payload().length < transmittedBytes) {
        Frame frame = frames.remove();
        transmittedBytes -= frame.payload().length;
        sentBytes[request.getNodeId()] += frame.payload().length;
        request.answer(frame.header(), frame.payload());
      }
      transmittedBytes = frames.isEmpty() ? 0 : transmittedBytes;
    }
  }

  BandwidthLimitedSources(ScriptedCluster cluster, int recordBytes) {
    this.cluster = cluster;
    var builder = new RecordBatchBuilder(Unpooled.buffer());
    builder.addRecord(0, null, new byte[recordBytes], List.of());
    batch = ByteBufUtil.getBytes(builder.finishBatch());
  }

  int getBatchBytes() {
    return batch.length;
  }

  /** Advances the time by one millisecond. */
  void runStep() {
    cluster.takeRequests(1).forEach(this::handleRequest);
    streams.forEach(Stream::transmitFrames);
  }

  private void handleRequest(Request request) {
    if (request.message() instanceof LogRequest.Subscribe subscribe) {
      long leaderEpochId = leaderEpochIds.applyAsLong(request.getNodeId(), subscribe.fromOffset() - 1);
      if (subscribe.leaderEpochId() != 0 && subscribe.leaderEpochId() != leaderEpochId) {
        request.refuse(ErrorCode.HISTORY_DIVERGED);
      } else {
        streams.add(new Stream(request, subscribe));
        request.answer(new ReadResponse.Subscribed(subscribe.fromOffset(), endOffset, leaderEpochId,
            Optional.empty(), Optional.of(endOffset * batch.length).filter(position -> servesBlocks)));
      }
    }
    streams.stream()
        .filter(stream -> stream.request.link().equals(request.link())
            && stream.request.requestId() == request.requestId())
        .findAny().ifPresent(stream -> applyControl(stream, request));
  }

  private void applyControl(Stream stream, Request request) {
    if (request.message() instanceof StreamControl.AddCredit credit) {
      stream.creditBytes += credit.creditBytes();
    } else if (request.message() instanceof FetchBlocks fetch) {
      fetchCount++;
      stream.fetchesBlocks = true;
      stream.fetches.put(fetch.fetchId(), fetch);
    } else if (request.message() instanceof StreamControl.CancelFetch cancel) {
      stream.fetches.remove(cancel.fetchId());
    } else if (request.message() instanceof StreamControl.Unsubscribe) {
      streams.remove(stream);
    }
  }
}
