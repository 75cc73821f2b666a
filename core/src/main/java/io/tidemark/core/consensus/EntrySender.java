package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams the log to one voter, learner or read replica, within a window of unreceived bytes. It takes entries from the
 * cache or the disk, and the first state checkpoint in place of deleted ones.
 */
final class EntrySender {
  static final int MAX_MESSAGE_BYTES = 1 << 20;
  /** The bounds of the window of unreceived bytes. The upper one is below what a link between nodes queues. */
  static final int MIN_WINDOW_BYTES = 8 << 20;
  static final int MAX_WINDOW_BYTES = 48 << 20;
  /** Before format 4 a state checkpoint must fit one frame. A larger one waits for the end of the upgrade. */
  private static final int MAX_UNDIVIDED_STATE_BYTES = Limits.MAX_FRAME_BYTES - MAX_MESSAGE_BYTES;

  /** Says what the receiver may get, and turns it into messages. */
  interface Destination {
    long getLastSendableIndex();

    /** Returns the size that the next run may exceed only with its first entry, or 0 if no run may be sent now. */
    int getNextRunBytes();

    /** Returns whether the entries were sent, so that the stream continues after them. */
    boolean offerEntries(List<Entry> entries);

    /**
     * Must make the sender continue after {@code baseIndex}, or pause it.
     *
     * @param encoded the checkpoint, or no bytes if the receiver has got it in parts
     */
    void sendCheckpoint(long baseIndex, byte[] encoded);
  }

  private final ConsensusContext context;
  private final ReplicaLog log;
  private final Destination destination;
  private final int nodeId;
  private final ByteWindow unreceived = new ByteWindow();
  /** The unsent entries of the last disk read. A run can be far smaller than an efficient read. */
  private final EntryCache readAhead = new EntryCache();
  private CheckpointTransfers.@Nullable Outgoing transfer;
  private long lastReadIndex;
  private long nextIndex;
  private long windowBytes = MIN_WINDOW_BYTES;
  /** Set by the destination, or after a failed read. */
  private boolean paused;
  private boolean reading;
  private boolean closed;

  EntrySender(ConsensusContext context, Destination destination, int nodeId, long nextIndex) {
    this.nodeId = nodeId;
    this.context = context;
    this.destination = destination;
    this.nextIndex = nextIndex;
    log = context.log();
  }

  long getNextIndex() {
    return nextIndex;
  }

  ByteWindow getUnreceived() {
    return unreceived;
  }

  /** Returns whether the sender waits for neither its destination nor the disk. */
  boolean isReady() {
    return !paused && !reading && transfer == null;
  }

  /** Allows {@code neededBytes} to be unreceived, within the bounds of the window. */
  void resizeWindow(long neededBytes) {
    windowBytes = Math.clamp(neededBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  void setPaused(boolean isPaused) {
    paused = isPaused;
  }

  /** Continues at {@code index} with an empty window. The result of a read in progress is dropped. */
  void restartAt(long index) {
    nextIndex = index;
    unreceived.reset();
  }

  /** Sends what the window and the destination allow. */
  void sendEntries() {
    if (transfer != null) {
      continueTransfer(transfer);
    }
    while (transfer == null && !paused && unreceived.getSizeBytes() < windowBytes
        && nextIndex <= destination.getLastSendableIndex()) {
      int maxBytes = destination.getNextRunBytes();
      if (maxBytes == 0) {
        return;
      }
      long lastIndex = destination.getLastSendableIndex();
      if (readAhead.contains(nextIndex)) {
        offerEntries(readAhead.getEntries(nextIndex, Math.min(lastIndex, lastReadIndex), maxBytes));
      } else if (log.isCached(nextIndex)) {
        log.readEntries(new ReadTarget(ReadTarget.Key.INDEX, nextIndex), lastIndex, maxBytes, this::offerEntries);
      } else if (reading) {
        return;
      } else if (log.isDeleted(nextIndex)) {
        readCheckpoint();
      } else {
        readFromDisk(lastIndex);
      }
    }
  }

  void close() {
    closed = true;
    closeTransfer();
    readAhead.resetTo(nextIndex);
  }

  private void offerEntries(List<Entry> entries) {
    if (destination.offerEntries(entries)) {
      nextIndex = entries.getLast().getIndex() + 1;
      unreceived.addSpan(nextIndex - 1, Entry.sumSizes(entries), context.getNanoTime());
      while (readAhead.getFirstIndex() < nextIndex && readAhead.contains(readAhead.getFirstIndex())) {
        readAhead.removeFirst();
      }
    }
  }

  private void readFromDisk(long lastIndex) {
    long fromIndex = nextIndex;
    long startNanos = context.getNanoTime();
    reading = true;
    log.readEntries(new ReadTarget(ReadTarget.Key.INDEX, fromIndex), lastIndex, MAX_MESSAGE_BYTES, entries -> {
      context.host().paceCatchUp(Entry.sumSizes(entries), context.getNanoTime() - startNanos, this::finishRead);
      context.host().requestDrain();
      if (closed || fromIndex != nextIndex) {
        return;
      }
      paused |= entries.isEmpty();
      readAhead.resetTo(fromIndex);
      entries.forEach(entry -> readAhead.addEntry(entry, context.getNanoTime()));
      lastReadIndex = fromIndex + entries.size() - 1;
    });
  }

  private void readCheckpoint() {
    if (!log.canOfferCheckpoint()) {
      paused = true;
      return;
    }
    long fromIndex = nextIndex;
    reading = true;
    log.getStorage().readCheckpoint(log.getSegments().getFirstStart().getIndex(), checkpoint -> {
      finishRead();
      if (!closed && fromIndex == nextIndex) {
        checkpoint.ifPresentOrElse(this::sendCheckpoint, () -> paused = true);
      }
    });
  }

  private void sendCheckpoint(RaftSnapshot checkpoint) {
    int stateBytes = checkpoint.state().length;
    if (stateBytes > MAX_MESSAGE_BYTES && context.host().getClusterFormat() >= FormatVersion.V4) {
      transfer = context.transfers().startTransfer(nodeId, checkpoint);
    } else if (stateBytes > MAX_UNDIVIDED_STATE_BYTES) {
      paused = true;
    } else {
      destination.sendCheckpoint(checkpoint.tail().getIndex(), RaftSnapshot.CODEC.encode(checkpoint));
    }
  }

  private void continueTransfer(CheckpointTransfers.Outgoing current) {
    if (nextIndex > current.getBaseIndex()) {
      closeTransfer();
    } else if (current.isComplete()) {
      closeTransfer();
      destination.sendCheckpoint(current.getBaseIndex(), new byte[0]);
    } else if (current.hasTimedOut()) {
      closeTransfer();
      paused = true;
    } else if (!paused) {
      current.sendParts();
    }
  }

  private void closeTransfer() {
    if (transfer != null) {
      transfer.close();
      transfer = null;
    }
  }

  private void finishRead() {
    reading = false;
    context.host().requestDrain();
  }
}
