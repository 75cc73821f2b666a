package io.tidemark.client;

import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Precondition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the partitions of a read so that one which has no majority or is full does not stop the others. If the read
 * follows its log, a background thread opens that one later. The first partition of a consumer is never deferred, and
 * is opened before any other, so its epoch decides which of two instances is the successor.
 */
final class DeferredPartitions {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionedReader.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  interface PartitionOpener {
    void open(Response.LogLocation location, Optional<Precondition> precondition);
  }

  private record OpenedPartition(Response.LogLocation location, ConsumerInfo consumer) {}

  private final BlockingClient client;
  /** The next attempt for each deferred partition. */
  private final Map<Response.LogLocation, Runnable> retries = new ConcurrentHashMap<>();
  private final CompletableFuture<OpenedPartition> firstOpened = new CompletableFuture<>();

  DeferredPartitions(BlockingClient client) {
    this.client = client;
  }

  /** Opens the partition on whose success all others wait. */
  void openFirst(Response.LogLocation location, Supplier<ConsumerInfo> openPartition) {
    try {
      firstOpened.complete(new OpenedPartition(location, openPartition.get()));
    } catch (RuntimeException e) {
      firstOpened.completeExceptionally(e);
      throw e;
    }
  }

  /** Opens a later partition of a consumer, or defers it. */
  void openConsumer(PartitionedReader reader, Response.LogLocation location, PartitionOpener openPartition) {
    OpenedPartition first = client.await(firstOpened);
    openOrDefer(reader, location, () -> openAsHolder(reader, location, first, openPartition));
  }

  /** Runs {@code openPartition}, and keeps a failure that a later attempt may overcome, unless nothing is open. */
  void openOrDefer(PartitionedReader reader, Response.LogLocation location, Runnable openPartition) {
    try {
      openPartition.run();
      retries.remove(location);
    } catch (TidemarkException e) {
      if (!Failures.isTransient(e.getFailure()) && e.getCode() != ErrorCode.DISK_FULL
          || reader.listPartitions().isEmpty()) {
        throw e;
      }
      if (retries.put(location, () -> openOrDefer(reader, location, openPartition)) == null) {
        LOGGER.warn("A read continues without log {} after {}: {}", Names.quote(location.name()), e.getCode(),
            e.getMessage());
      }
      reader.deferPartition(Partitions.findIndex(location.name()).orElse(0), e);
    }
  }

  /** Retries the deferred partitions until {@code reader} is closed. */
  void startRetries(PartitionedReader reader) {
    if (retries.isEmpty()) {
      return;
    }
    Thread thread = new Thread(() -> {
      try {
        while (!retries.isEmpty() && !reader.isClosed()) {
          Thread.sleep(RETRY_DELAY.toMillis());
          List<Runnable> attempts = List.copyOf(retries.values());
          PartitionTasks.runAll(attempts.size(), index -> {
            attempts.get(index).run();
            return index;
          });
        }
      } catch (InterruptedException | CancellationException e) {
        reader.fail(TidemarkException.of(ErrorCode.CLOSED, "the thread that opens partitions was interrupted"));
      } catch (RuntimeException e) {
        reader.fail(TidemarkException.of(Failures.unwrapFailure(e)));
      }
    }, "tidemark-deferred-partitions");
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * The opening names the epoch that the partition had before the check of the first one. However late it arrives, it
   * thus cannot fence an instance that has opened both since.
   */
  private void openAsHolder(PartitionedReader reader, Response.LogLocation location, OpenedPartition first,
      PartitionOpener openPartition) {
    while (!reader.isClosed()) {
      long epoch = findStart(location, first.consumer().name()).consumer().map(ConsumerInfo::epoch).orElse(0L);
      requireHolder(first);
      try {
        openPartition.open(location, Optional.of(Precondition.ofConsumerEpoch(epoch)));
        return;
      } catch (TidemarkException e) {
        // The opening of a predecessor may have arrived first.
        if (e.getCode() != ErrorCode.CONSUMER_FENCED) {
          throw e;
        }
      }
    }
  }

  private void requireHolder(OpenedPartition opened) {
    ConsumerInfo consumer = opened.consumer();
    if (findStart(opened.location(), consumer.name()).consumer().filter(found -> found.epoch() == consumer.epoch())
        .isEmpty()) {
      throw TidemarkException.of(ErrorCode.CONSUMER_FENCED, "consumer " + Names.quote(consumer.name()) + " of log "
          + Names.quote(opened.location().name()) + " was opened elsewhere, rewound or removed; stop this instance");
    }
  }

  private ConsumerResponse.StartPoint findStart(Response.LogLocation location, String name) {
    return client.queryLog(location, new Query.FindStart(name), ConsumerResponse.StartPoint.class);
  }
}
