package io.tidemark.client;

import io.tidemark.client.internal.CheckpointWriter;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.ConsumerInfo;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The current instance of a registered consumer: a reader whose checkpoint keeps records from being deleted. One thread
 * polls; any thread may checkpoint or close.
 */
public final class LogConsumer implements AutoCloseable {
  private final BlockingClient client;
  private final ConsumerInfo info;
  private final LogReader reader;
  private final CheckpointWriter checkpoints;

  LogConsumer(BlockingClient client, ConsumerInfo info, LogReader reader, CheckpointWriter checkpoints) {
    this.client = client;
    this.info = info;
    this.reader = reader;
    this.checkpoints = checkpoints;
  }

  /**
   * Returns the next records, as {@link LogReader#poll} does. Once a checkpoint has shown that this instance is fenced
   * or evicted, it throws that failure.
   */
  public RecordBatch poll(Duration timeout) {
    TidemarkException revocation = checkpoints.getRevocation();
    if (revocation != null) {
      throw BlockingClient.recreateOnThisThread(revocation);
    }
    return reader.poll(timeout);
  }

  /**
   * Declares that the consumer will never again need a record below {@code offset}, even after a restart, and waits
   * until that is committed. Fails with the code CONSUMER_FENCED if another instance has taken over.
   *
   * @param offset between the previous checkpoint and {@link #getNextOffset()}
   * @throws ConsumerEvictedException if the consumer has been evicted
   */
  public void checkpoint(long offset) {
    client.await(checkpointAsync(offset));
  }

  /**
   * Like {@link #checkpoint}, without waiting. Checkpoints that are requested while one is in flight are merged.
   *
   * @return the committed checkpoint, which is at least {@code offset}
   */
  public CompletableFuture<Long> checkpointAsync(long offset) {
    if (offset > getNextOffset()) {
      throw new IllegalArgumentException("offset=" + offset + " is beyond the records that consumer "
          + Names.quote(info.name()) + " has read; checkpoint at most " + getNextOffset());
    }
    return checkpoints.commitCheckpoint(offset, reader.getLeaderEpochId());
  }

  /** Returns the consumer as it was when this instance opened it. */
  public ConsumerInfo getInfo() {
    return info;
  }

  /** Returns the last checkpoint that this instance knows to be committed. */
  public long getCheckpointOffset() {
    return checkpoints.getCommittedOffset();
  }

  /** See {@link LogReader#getNextOffset()}. */
  public long getNextOffset() {
    return reader.getNextOffset();
  }

  /**
   * See {@link LogReader#getPositionToken()}. This instance checkpoints with {@link #checkpoint}, not with the token.
   */
  public PositionToken getPositionToken() {
    return reader.getPositionToken();
  }

  /** See {@link LogReader#getHistory()}. */
  public String getHistory() {
    return reader.getHistory();
  }

  LogReader getReader() {
    return reader;
  }

  /** See {@link LogReader#getEndOffset()}. */
  public long getEndOffset() {
    return reader.getEndOffset();
  }

  /** See {@link LogReader#isAtEnd()}. */
  public boolean isAtEnd() {
    return reader.isAtEnd();
  }

  /** Stops reading. The consumer stays registered, and its checkpoint is not moved. */
  @Override
  public void close() {
    reader.close();
  }
}
