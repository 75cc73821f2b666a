package io.tidemark.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Encodes the messages of a {@link PeerMessage.ConsensusBatch}. Each is the size of its payload, a kind and its fields.
 * The three kinds that every entry causes have a fixed layout, which avoids the reflection of a {@link Codec}.
 */
public final class ConsensusBatches {
  private static final Codec<PeerMessage.Consensus> CODEC = Codec.of(PeerMessage.Consensus.class);
  private static final int OTHER = 0;
  private static final int APPEND_ENTRIES = 1;
  private static final int PROGRESS = 2;
  private static final int HEARTBEAT = 3;

  private ConsensusBatches() {}

  /** Appends a message whose payload has {@code payloadBytes}. */
  public static void writeMessage(ByteBuf output, PeerMessage.Consensus envelope, int payloadBytes) {
    output.writeInt(payloadBytes);
    ConsensusMessage body = envelope.body();
    boolean isPlain = envelope.senderActivation().isPresent() && envelope.trustDecision().isEmpty();
    if (isPlain && body instanceof ConsensusMessage.AppendEntries append) {
      writeSender(output.writeByte(APPEND_ENTRIES), envelope);
      writePosition(output, append.previous());
      writePosition(output, append.commit());
    } else if (isPlain && body instanceof ConsensusMessage.Progress progress) {
      writeSender(output.writeByte(PROGRESS), envelope);
      writePosition(output.writeLong(progress.receivedIndex()), progress.durable());
      output.writeLong(progress.readRound()).writeBoolean(progress.commitNoticeOptional());
    } else if (isPlain && body instanceof ConsensusMessage.Heartbeat heartbeat) {
      writeSender(output.writeByte(HEARTBEAT), envelope);
      writePosition(output, heartbeat.commit());
      output.writeLong(heartbeat.readRound()).writeBoolean(heartbeat.replyRequired());
      output.writeInt(heartbeat.nonces().size());
      heartbeat.nonces().forEach((nodeId, nonce) -> output.writeInt(nodeId).writeLong(nonce));
    } else {
      CODEC.write(output.writeByte(OTHER), envelope);
    }
  }

  /**
   * Passes on each message with an unretained view of its payload.
   *
   * @throws MalformedDataException if a message is invalid, or the sizes of the payloads do not match {@code payload}
   */
  public static void readMessages(PeerMessage.ConsensusBatch batch, ByteBuf payload,
      BiConsumer<PeerMessage.Consensus, ByteBuf> onMessage) {
    ByteBuf input = Unpooled.wrappedBuffer(batch.messages());
    int payloadIndex = payload.readerIndex();
    while (input.isReadable()) {
      int payloadBytes;
      PeerMessage.Consensus envelope;
      try {
        payloadBytes = input.readInt();
        envelope = readEnvelope(input);
      } catch (IndexOutOfBoundsException e) {
        throw new MalformedDataException("a batch of " + batch.messages().length + " bytes ends within a message", e);
      }
      if (payloadBytes < 0 || payloadBytes > payload.writerIndex() - payloadIndex) {
        throw new MalformedDataException("payloadBytes=" + payloadBytes + " exceeds the "
            + (payload.writerIndex() - payloadIndex) + " bytes left in the batch");
      }
      onMessage.accept(envelope, payloadBytes == 0 ? Unpooled.EMPTY_BUFFER : payload.slice(payloadIndex, payloadBytes));
      payloadIndex += payloadBytes;
    }
  }

  private static PeerMessage.Consensus readEnvelope(ByteBuf input) {
    int kind = input.readUnsignedByte();
    if (kind == OTHER) {
      return CODEC.read(input);
    }
    long logId = input.readLong();
    long nonce = input.readLong();
    boolean isActive = input.readBoolean();
    long term = input.readLong();
    Activation activation = new Activation(input.readLong(), input.readLong(), input.readLong());
    return new PeerMessage.Consensus(logId, nonce, isActive, term, readBody(input, kind), Optional.of(activation),
        Optional.empty());
  }

  private static ConsensusMessage readBody(ByteBuf input, int kind) {
    return switch (kind) {
      case APPEND_ENTRIES -> new ConsensusMessage.AppendEntries(readPosition(input), readPosition(input));
      case PROGRESS ->
          new ConsensusMessage.Progress(input.readLong(), readPosition(input), input.readLong(), input.readBoolean());
      case HEARTBEAT ->
          new ConsensusMessage.Heartbeat(readPosition(input), input.readLong(), input.readBoolean(), readNonces(input));
      default -> throw new MalformedDataException("a batch has a message of the unknown kind " + kind);
    };
  }

  private static Map<Integer, Long> readNonces(ByteBuf input) {
    Map<Integer, Long> nonces = new TreeMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      nonces.put(input.readInt(), input.readLong());
    }
    return nonces;
  }

  private static void writeSender(ByteBuf output, PeerMessage.Consensus envelope) {
    Activation activation = envelope.senderActivation().orElseThrow();
    output.writeLong(envelope.logId()).writeLong(envelope.senderNonce()).writeBoolean(envelope.senderActive());
    output.writeLong(envelope.term());
    output.writeLong(activation.nonce()).writeLong(activation.term()).writeLong(activation.index());
  }

  private static void writePosition(ByteBuf output, LogPosition position) {
    output.writeLong(position.index()).writeLong(position.term()).writeLong(position.endOffset());
  }

  private static LogPosition readPosition(ByteBuf input) {
    return new LogPosition(input.readLong(), input.readLong(), input.readLong());
  }
}
