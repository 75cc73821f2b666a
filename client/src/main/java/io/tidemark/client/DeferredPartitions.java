package io.tidemark.client;

import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the partitions of a consumer so that one which has no majority or is full does not stop the others. If the
 * consumer follows its log, a background thread opens that one later.
 */
final class DeferredPartitions {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionedReader.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private record OpenedPartition(Response.LogLocation location, ConsumerInfo consumer) {}

  private final BlockingClient client;
  private final Map<Response.LogLocation, TidemarkException> failures = new ConcurrentHashMap<>();
  private volatile @Nullable OpenedPartition firstOpened;

  DeferredPartitions(BlockingClient client) {
    this.client = client;
  }

  /** Calls {@code openPartition}, and keeps a failure that a later attempt may overcome. */
  void openOrDefer(PartitionedReader reader, Response.LogLocation location,
      Consumer<Response.LogLocation> openPartition) {
    try {
      openPartition.accept(location);
      failures.remove(location);
    } catch (TidemarkException e) {
      if (!Failures.isTransient(e.getFailure()) && e.getCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
      failures.put(location, e);
      reader.deferPartition(Partitions.findIndex(location.name()).orElse(0), e);
    }
  }

  /** Records a partition whose epoch shows whether this instance has been replaced. */
  void recordOpening(Response.LogLocation location, ConsumerInfo consumer) {
    if (firstOpened == null) {
      firstOpened = new OpenedPartition(location, consumer);
    }
  }

  /** Throws if no partition has opened. With {@code follow}, starts retries until {@code reader} is closed. */
  void startRetries(PartitionedReader reader, boolean follow, Consumer<Response.LogLocation> openPartition) {
    if (failures.isEmpty()) {
      return;
    }
    OpenedPartition opened = firstOpened;
    if (opened == null) {
      throw BlockingClient.recreateOnThisThread(failures.values().iterator().next());
    }
    if (!follow) {
      return;
    }
    failures.forEach((location, failure) -> LOGGER.warn("Consumer {} is waiting for log {} after {}: {}",
        Names.quote(opened.consumer().name()), Names.quote(location.name()), failure.getCode(), failure.getMessage()));
    Thread thread = new Thread(() -> {
      try {
        while (!failures.isEmpty() && !reader.isClosed()) {
          Thread.sleep(RETRY_DELAY.toMillis());
          List<Response.LogLocation> locations = List.copyOf(failures.keySet());
          PartitionTasks.runAll(locations.size(), index -> {
            openOrDefer(reader, locations.get(index), location -> {
              // The query waits through the outage, so that the check is recent when the opening fences a holder.
              findStart(location, opened.consumer().name());
              requireHolder(opened);
              if (!reader.isClosed()) {
                openPartition.accept(location);
              }
            });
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
