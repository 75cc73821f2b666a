package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.client.internal.ScriptedCluster.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.stripe.SlotOffsets;
import io.tidemark.protocol.stripe.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongBinaryOperator;

/** Answers the subscriptions of a {@link ScriptedCluster} over links of limited bandwidth. A batch has one record. */
final class BandwidthLimitedSources {
  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  /** Indexed by node id, as is {@link #sentBytes}. */
  final int[] bytesPerMilli = {0, 9_000, 9_000, 9_000, 9_000, 9_000};
  final long[] sentBytes = new long[bytesPerMilli.length];
  final List<Stream> streams = new ArrayList<>();
  /** Maps a node id and an offset to the leader epoch id of that record. */
  LongBinaryOperator leaderEpochIds = (nodeId, offset) -> 1;
  boolean acceptsStripes = true;
  long endOffset;
  int assignmentCount;

  private final ScriptedCluster cluster;
  private final byte[] batch;

  private record Frame(ReadResponse.Records header, byte[] payload) {}

  final class Stream {
    final Request request;
    long slotMask = Slots.ALL;
    private final SlotOffsets offsets;
    private final Deque<Frame> frames = new ArrayDeque<>();
    private int blockBits;
    private boolean isStriped;
    private boolean hasExhaustedCredit;
    private long creditBytes;
    private long transmittedBytes;

    Stream(Request request, LogRequest.Subscribe subscribe) {
      this.request = request;
      offsets = new SlotOffsets(subscribe.fromOffset());
      creditBytes = subscribe.creditBytes();
    }

    private void queueFrame() {
      long offset = offsets.findMinOffset(slotMask);
      long leaderEpochId = leaderEpochIds.applyAsLong(request.getNodeId(), offset);
      long baseOffsetSum = 0;
      ByteBuf payload = Unpooled.buffer();
      for (; offset < endOffset && payload.readableBytes() < Math.min(creditBytes, MAX_MESSAGE_BYTES)
          && leaderEpochIds.applyAsLong(request.getNodeId(), offset) == leaderEpochId; offset++) {
        int slot = Slots.computeSlot(offset, blockBits);
        if (Slots.containsSlot(slotMask, slot) && offset >= offsets.getOffset(slot)) {
          RecordBatches.setBaseOffset(payload.writeBytes(batch), payload.writerIndex() - batch.length, offset);
          baseOffsetSum += offset;
        }
      }
      offsets.advanceOffsets(slotMask, offset);
      creditBytes -= payload.readableBytes();
      frames.add(new Frame(new ReadResponse.Records(endOffset, false, leaderEpochId,
          hasExhaustedCredit || !frames.isEmpty(), isStriped ? offset : 0, isStriped ? slotMask : 0, baseOffsetSum),
          ByteBufUtil.getBytes(payload)));
      hasExhaustedCredit = creditBytes <= 0;
    }

    private void transmitFrames() {
      while (creditBytes > 0 && offsets.findMinOffset(slotMask) < endOffset) {
        queueFrame();
      }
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
            Optional.empty(), acceptsStripes, 0));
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
    } else if (request.message() instanceof StreamControl.AssignSlots slots) {
      assignmentCount++;
      stream.offsets.setOffsets(slots.slotMask() & ~stream.slotMask, slots.fromOffset());
      stream.slotMask = slots.slotMask();
      stream.blockBits = slots.blockBits();
      stream.isStriped = true;
    } else if (request.message() instanceof StreamControl.Unsubscribe) {
      streams.remove(stream);
    }
  }
}
