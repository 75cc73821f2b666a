package io.tidemark.client;

import io.netty.buffer.ByteBuf;

/**
 * The payload of one message of a subscription, of which its holder owns one reference.
 *
 * @param fromOffset the first record to deliver; the payload may begin earlier
 * @param toOffset the offset that follows the last record to deliver; the payload may end later
 * @param leaderEpochId that of the payload's last record
 */
record Chunk(ByteBuf batches, long fromOffset, long toOffset, long leaderEpochId) {
  /** Returns this chunk without the records below {@code offset}. It may then be empty. */
  Chunk skipRecordsBelow(long offset) {
    return offset <= fromOffset ? this : new Chunk(batches, Math.min(offset, toOffset), toOffset, leaderEpochId);
  }
}
