package io.tidemark.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;

/**
 * The framing of a connection. A payload carries its own checksums, so that it is never copied or scanned here.
 *
 * <pre>
 *  0  int32  frame length, this field included
 *  4  int32  CRC-32C from byte 8 to the end of the message
 *  8  int32  protocol version
 * 12  int32  message length
 * 16  int64  request id, repeated in each response; 0 if there is none
 * 24  message, then the payload
 * </pre>
 */
public final class FrameCodec {
  public static final int PROTOCOL_VERSION = 1;
  public static final int HEADER_BYTES = 24;

  private static final int CRC_INDEX = 4;
  private static final int VERSION_INDEX = 8;
  private static final int MESSAGE_LENGTH_INDEX = 12;
  private static final int REQUEST_ID_INDEX = 16;
  /** In a {@link PeerMessage.Consensus}, the body follows the tag, the length, three longs and a boolean. */
  private static final int CONSENSUS_BODY_INDEX = 1 + Integer.BYTES + 3 * Long.BYTES + 1;
  private static final Codec<Message> MESSAGE_CODEC = Codec.of(Message.class);

  /** A decoded frame. {@code payload} is an unretained slice of the frame's buffer. */
  public record Frame(long requestId, Message message, ByteBuf payload) {}

  private FrameCodec() {}

  /** Appends the header and message of a frame. The caller sends {@code payloadBytes} of payload after them. */
  public static void writeFrameStart(ByteBuf output, long requestId, Message message, int payloadBytes) {
    int start = output.writerIndex();
    output.writeLong(0).writeInt(PROTOCOL_VERSION).writeInt(0).writeLong(requestId);
    MESSAGE_CODEC.write(output, message);
    int length = output.writerIndex() - start;
    output.setInt(start, length + payloadBytes).setInt(start + MESSAGE_LENGTH_INDEX, length - HEADER_BYTES);
    output.setInt(start + CRC_INDEX, Checksums.computeCrc(output, start + VERSION_INDEX, length - VERSION_INDEX));
  }

  /**
   * Validates the {@link #HEADER_BYTES} at {@code index} and returns the length of the frame.
   *
   * @throws MalformedDataException if they are not a frame header of this version
   */
  public static int readFrameLength(ByteBuf input, int index) {
    int version = input.getInt(index + VERSION_INDEX);
    if (version != PROTOCOL_VERSION) {
      throw new MalformedDataException("the frame has protocol version " + version + ", expected " + PROTOCOL_VERSION
          + "; check that the peer is a Tidemark client or node of a compatible release");
    }
    int length = input.getInt(index);
    int messageLength = input.getInt(index + MESSAGE_LENGTH_INDEX);
    if (length < HEADER_BYTES || length > Limits.MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "frame length " + length + " is outside [" + HEADER_BYTES + ", " + Limits.MAX_FRAME_BYTES + "]");
    }
    if (messageLength < 0 || messageLength > length - HEADER_BYTES) {
      throw new MalformedDataException("message length " + messageLength + " does not fit frame length " + length);
    }
    return length;
  }

  /**
   * Decodes the complete frame at {@code index}, without moving the buffer's indexes.
   *
   * @throws MalformedDataException if the frame is invalid
   */
  public static Frame readFrame(ByteBuf input, int index) {
    verifyFrame(input, index);
    return decodeFrame(input, index);
  }

  /**
   * Like {@link #readFrame}, for a connection that this process accepted.
   *
   * @throws OversizedMessageException if the message exceeds {@link Limits#MAX_REQUEST_MESSAGE_BYTES}
   */
  public static Frame readRequestFrame(ByteBuf input, int index) {
    verifyFrame(input, index);
    int messageLength = input.getInt(index + MESSAGE_LENGTH_INDEX);
    if (messageLength > Limits.MAX_REQUEST_MESSAGE_BYTES && !carriesCheckpoint(input, index + HEADER_BYTES)) {
      throw new OversizedMessageException(input.getLong(index + REQUEST_ID_INDEX), messageLength);
    }
    return decodeFrame(input, index);
  }

  /** A state checkpoint grows with the log's sessions and consumers. */
  private static boolean carriesCheckpoint(ByteBuf input, int messageIndex) {
    int bodyIndex = messageIndex + CONSENSUS_BODY_INDEX;
    return hasTag(input, messageIndex, PeerMessage.Consensus.class)
        && (hasTag(input, bodyIndex, ConsensusMessage.InstallSnapshot.class)
            || hasTag(input, bodyIndex, ConsensusMessage.StreamSnapshot.class));
  }

  private static boolean hasTag(ByteBuf input, int index, Class<?> type) {
    return input.getUnsignedByte(index) == type.getAnnotation(WireTag.class).value();
  }

  private static void verifyFrame(ByteBuf input, int index) {
    int length = readFrameLength(input, index);
    int payloadStart = HEADER_BYTES + input.getInt(index + MESSAGE_LENGTH_INDEX);
    int crc = Checksums.computeCrc(input, index + VERSION_INDEX, payloadStart - VERSION_INDEX);
    if (crc != input.getInt(index + CRC_INDEX)) {
      throw new MalformedDataException("the checksum of a frame of " + length + " bytes does not match");
    }
  }

  private static Frame decodeFrame(ByteBuf input, int index) {
    int length = input.getInt(index);
    int messageLength = input.getInt(index + MESSAGE_LENGTH_INDEX);
    int payloadStart = HEADER_BYTES + messageLength;
    Message message = MESSAGE_CODEC.decode(input.slice(index + HEADER_BYTES, messageLength));
    ByteBuf payload = length == payloadStart
        ? Unpooled.EMPTY_BUFFER
        : input.slice(index + payloadStart, length - payloadStart);
    return new Frame(input.getLong(index + REQUEST_ID_INDEX), message, payload);
  }
}
