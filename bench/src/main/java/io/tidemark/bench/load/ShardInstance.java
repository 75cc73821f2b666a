package io.tidemark.bench.load;

import io.tidemark.bench.verify.FilterVerifier;
import io.tidemark.bench.verify.ReadVerifier;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.MissingRangeException;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.ShardedConsumer;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One reader as an instance of its group's sharded consumer, which starts at the first record. */
final class ShardInstance implements LogTask {
  private final RunContext context;
  private final Reader reader;
  private final BenchLog log;
  private final int shardCount;
  /** By shard, the read in the last epoch that this instance has held. */
  private final ReadVerifier[] verifiers;
  private final long[] epochs;
  private long nextCheckpointNanos;
  private boolean finished;

  ShardInstance(RunContext context, Reader reader, BenchLog log) {
    this.context = context;
    this.reader = reader;
    this.log = log;
    shardCount = reader.group.shardCount();
    verifiers = new ReadVerifier[shardCount];
    epochs = new long[shardCount];
  }

  @Override
  public void prepare() {
    reader.registerConsumer(log, ConsumerRegistration.fromFloor(reader.consumerName).withShardCount(shardCount));
  }

  @Override
  public void readRecords(BooleanSupplier appendsDone) throws InterruptedException {
    context.clock.waitUntil(reader.group.startNanos());
    while (!finished) {
      try (ShardedConsumer consumer = reader.client.joinConsumer(log.name(), reader.consumerName)) {
        while (!finished) {
          reader.waitWhilePaused();
          pollShards(consumer);
          if (context.clock.getNanos() >= nextCheckpointNanos) {
            nextCheckpointNanos = context.clock.getNanos() + reader.group.checkpointIntervalNanos();
            reader.countCheckpoint(consumer.checkpointAsync());
            finished = appendsDone.getAsBoolean() && areAllShardsAtEnd();
          }
        }
      } catch (MissingRangeException e) {
        throw reader.reportEviction(log, e.getFloorOffset(), e);
      } catch (TidemarkException e) {
        context.recordClientError(e);
        Thread.sleep(Reader.RETRY_DELAY);
      }
    }
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  private void pollShards(ShardedConsumer consumer) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    RecordBatch batch = consumer.poll(Reader.POLL_TIMEOUT);
    long nowNanos = context.clock.getNanos();
    List<Integer> shards = consumer.listShards();
    for (int shard : shards) {
      ConsumerInfo opened = consumer.getShardInfo(shard);
      if (epochs[shard] != opened.epoch()) {
        epochs[shard] = opened.epoch();
        verifiers[shard] = log.filters().startRead(new FilterVerifier.Shard(reader.consumerName, shard, shardCount),
            opened.checkpointOffset());
      }
    }
    reader.processBatch(batch, record -> verifiers[(int) (record.hashKey() % shardCount)], nowNanos);
    shards.forEach(shard -> verifiers[shard].finishBatch(consumer.getNextOffset(shard)));
  }

  private boolean areAllShardsAtEnd() {
    return reader.client.getAdmin().listConsumers(log.name()).stream()
        .filter(shard -> ShardNames.getConsumerName(shard.name()).equals(reader.consumerName))
        .allMatch(shard -> shard.checkpointOffset() >= log.history().getAcknowledgedEndOffset());
  }
}
