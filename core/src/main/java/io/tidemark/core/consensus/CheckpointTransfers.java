package io.tidemark.core.consensus;

import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.message.ConsensusMessage;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies large state checkpoints between replicas in parts, with flow control. It only moves bytes: the message that
 * installs the checkpoint follows the last part, and is subject to the rules of consensus.
 */
final class CheckpointTransfers {
  /** Below the limit on a frame's message, also in a batch of messages. */
  static final int PART_BYTES = 64 << 10;
  static final int WINDOW_BYTES = 2 << 20;
  static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  /** Either side frees the bytes of a transfer that has made no progress for this long. */
  static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Incoming {
    final int senderId;
    final long transferId;
    final byte[] bytes;
    int receivedBytes;
    long lastPartNanos;

    Incoming(int senderId, ConsensusMessage.CheckpointPart part) {
      this.senderId = senderId;
      transferId = part.transferId();
      bytes = new byte[part.totalBytes()];
    }
  }

  /** The sending of one checkpoint to one node. */
  final class Outgoing {
    private final int nodeId;
    private final long transferId = host.nextRandom(Long.MAX_VALUE) ^ ++transferCount;
    private final long baseIndex;
    private final byte[] bytes;
    private int sentBytes;
    private int receivedBytes;
    private long lastProgressNanos = host.getNanoTime();
    private long lastRetryNanos = lastProgressNanos;
    /** One part after a retry, so that a slow link is not filled with copies. */
    private int windowBytes = WINDOW_BYTES;

    private Outgoing(int nodeId, RaftSnapshot checkpoint) {
      this.nodeId = nodeId;
      baseIndex = checkpoint.tail().getIndex();
      bytes = RaftSnapshot.CODEC.encode(checkpoint);
    }

    long getBaseIndex() {
      return baseIndex;
    }

    boolean isComplete() {
      return receivedBytes == bytes.length;
    }

    boolean hasTimedOut() {
      return host.getNanoTime() - lastProgressNanos > TIMEOUT_NANOS;
    }

    /** Sends what the window allows. */
    void sendParts() {
      if (host.getNanoTime() - lastRetryNanos >= RETRY_NANOS) {
        lastRetryNanos = host.getNanoTime();
        sentBytes = receivedBytes;
        windowBytes = PART_BYTES;
      }
      while (sentBytes < bytes.length && sentBytes - receivedBytes < windowBytes) {
        byte[] part = Arrays.copyOfRange(bytes, sentBytes, sentBytes + Math.min(PART_BYTES, bytes.length - sentBytes));
        outbox.send(nodeId, new ConsensusMessage.CheckpointPart(transferId, bytes.length, sentBytes, part));
        sentBytes += part.length;
      }
    }

    void close() {
      outgoingById.remove(transferId);
    }

    /** A receipt of 0 bytes may come from a receiver that has restarted. */
    private void onReceipt(int reportedBytes) {
      if (reportedBytes > receivedBytes) {
        receivedBytes = reportedBytes;
        sentBytes = Math.max(sentBytes, reportedBytes);
        lastProgressNanos = host.getNanoTime();
        lastRetryNanos = lastProgressNanos;
        windowBytes = WINDOW_BYTES;
      } else if (reportedBytes == 0) {
        receivedBytes = 0;
      }
    }
  }

  private final ReplicaHost host;
  private final Outbox outbox;
  private final Map<Long, Outgoing> outgoingById = new TreeMap<>();
  private long transferCount;
  private @Nullable Incoming incoming;

  CheckpointTransfers(ReplicaHost host, Outbox outbox) {
    this.host = host;
    this.outbox = outbox;
  }

  /** The caller closes the result. */
  Outgoing startTransfer(int nodeId, RaftSnapshot checkpoint) {
    Outgoing transfer = new Outgoing(nodeId, checkpoint);
    outgoingById.put(transfer.transferId, transfer);
    return transfer;
  }

  void onMessage(int senderId, ConsensusMessage.CheckpointTransfer message) {
    switch (message) {
      case ConsensusMessage.CheckpointPart part -> onPart(senderId, part);
      case ConsensusMessage.CheckpointReceipt(long transferId, int receivedBytes) ->
          Optional.ofNullable(outgoingById.get(transferId)).ifPresent(transfer -> transfer.onReceipt(receivedBytes));
    }
  }

  /** Takes one transfer at a time. Another sender replaces it only once it has stopped. */
  private void onPart(int senderId, ConsensusMessage.CheckpointPart part) {
    if (part.position() == 0 && (incoming == null || incoming.transferId != part.transferId()
        && (incoming.senderId == senderId || !isReceivingFrom(incoming.senderId)))) {
      incoming = new Incoming(senderId, part);
    }
    int receivedBytes = 0;
    if (incoming != null && incoming.transferId == part.transferId() && incoming.senderId == senderId) {
      if (part.position() == incoming.receivedBytes) {
        System.arraycopy(part.bytes(), 0, incoming.bytes, part.position(), part.bytes().length);
        incoming.receivedBytes += part.bytes().length;
      }
      incoming.lastPartNanos = host.getNanoTime();
      receivedBytes = incoming.receivedBytes;
    }
    outbox.send(senderId, new ConsensusMessage.CheckpointReceipt(part.transferId(), receivedBytes));
  }

  boolean isReceivingFrom(int senderId) {
    return incoming != null && incoming.senderId == senderId
        && host.getNanoTime() - incoming.lastPartNanos < 2 * RETRY_NANOS;
  }

  /**
   * Returns the checkpoint that a message installs, or nothing if its parts are no longer held.
   *
   * @param encoded the checkpoint in that message; empty for the one that {@code senderId} has transferred
   */
  Optional<RaftSnapshot> takeCheckpoint(int senderId, byte[] encoded) {
    if (encoded.length > 0) {
      return Optional.of(RaftSnapshot.CODEC.decode(encoded));
    }
    Incoming transfer = incoming;
    if (transfer == null || transfer.senderId != senderId || transfer.receivedBytes < transfer.bytes.length) {
      return Optional.empty();
    }
    incoming = null;
    return Optional.of(RaftSnapshot.CODEC.decode(transfer.bytes));
  }

  void discardExpiredParts() {
    if (incoming != null && host.getNanoTime() - incoming.lastPartNanos > TIMEOUT_NANOS) {
      incoming = null;
    }
  }
}
