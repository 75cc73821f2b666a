package io.tidemark.protocol.message;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.codec.WireTag;
import java.util.List;
import java.util.Optional;

/**
 * A producer's appends to any logs of one node, in one request. The payload holds their batches. The parts have
 * consecutive request ids, beginning with that of the frame. Each is answered by itself, so that a log without a leader
 * or a majority delays no other. Needs format 3.
 */
@WireTag(216)
public record AppendGroup(List<Part> parts) implements Message {
  /** An append whose batch is the next {@code batchBytes} of the payload. */
  public record Part(LogRequest.Append append, int batchBytes) {}

  /** Takes the parts of a group. */
  public interface PartHandler {
    /** {@code batch} is an unretained view of the group's payload. */
    void handlePart(long requestId, LogRequest.Append append, ByteBuf batch);
  }

  /** Returns the answer to the whole group if its parts do not divide {@code payload}. */
  public Optional<Failure> checkPayload(ByteBuf payload) {
    return !parts.isEmpty() && parts.stream().allMatch(part -> part.batchBytes() >= 0)
        && parts.stream().mapToLong(Part::batchBytes).sum() == payload.readableBytes()
            ? Optional.empty()
            : Optional.of(Failure.of(ErrorCode.MALFORMED_REQUEST, "the batchBytes of the " + parts.size()
                + " parts of a group do not divide its payload of " + payload.readableBytes() + " bytes"));
  }

  /** Passes on the parts, in order, of a frame that has passed {@link #checkPayload}. */
  public void splitParts(long firstRequestId, ByteBuf payload, PartHandler handler) {
    long requestId = firstRequestId;
    int batchIndex = payload.readerIndex();
    for (Part part : parts) {
      handler.handlePart(requestId++, part.append(), payload.slice(batchIndex, part.batchBytes()));
      batchIndex += part.batchBytes();
    }
  }
}
