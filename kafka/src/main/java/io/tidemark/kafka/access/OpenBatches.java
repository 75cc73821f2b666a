package io.tidemark.kafka.access;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The unanswered batches with acks=0 on this node, and the wait for those on others. Such a client moves to another
 * broker without waiting for anything, so its new connection must let the batches of the former one finish first.
 * Clients that share their user, host and client id also wait for each other, which loses nothing. Thread-safe.
 */
public final class OpenBatches {
  /** A node stores no batch later than this after it has begun to send it. */
  public static final long BATCH_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  /** A batch can wait for others before its timeout begins. */
  private static final long MAX_WAIT_NANOS = 2 * BATCH_TIMEOUT_NANOS;
  /** Within this time a node that is cut off has closed its connections, and their batches have expired. */
  private static final long MAX_DOWN_NANOS = 3 * BATCH_TIMEOUT_NANOS;
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long DOWN_CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  /** After such a stall, batches may wait in sockets that this node has not read yet. */
  private static final long MIN_STALL_NANOS = Duration.ofMillis(500).toNanos();

  /** Names the batches of one client for one log. */
  public record Key(long logId, long clientHash) {}

  private record Wait(Key key, int nodeId) {}

  private final Cluster cluster;
  /** The receipt of each connection's oldest open batch, by the connection's token. */
  private final Map<Key, Map<Long, Long>> receiptNanosByKey = new HashMap<>();
  private final Map<Integer, Long> downNanosByNodeId = new ConcurrentHashMap<>();
  /** Since when a client has waited for a node that does not answer. Its later batches share that wait. */
  private final Map<Wait, Long> silenceNanosByWait = new ConcurrentHashMap<>();

  OpenBatches(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Records since when each node is down, until the loop stops. Call it on the cluster's loop. */
  void trackDownNodes() {
    Brokers brokers = cluster.getBrokers();
    downNanosByNodeId.keySet().removeIf(nodeId -> !brokers.isDown(nodeId));
    brokers.directory().listNodes().stream().map(NodeInfo::nodeId).filter(brokers::isDown)
        .forEach(nodeId -> downNanosByNodeId.putIfAbsent(nodeId, getNanoTime()));
    silenceNanosByWait.entrySet().removeIf(wait -> getNanoTime()
        - wait.getValue() > (brokers.isDown(wait.getKey().nodeId()) ? 2 * MAX_DOWN_NANOS : MAX_WAIT_NANOS));
    cluster.getEventLoop().schedule(DOWN_CHECK_INTERVAL_NANOS, this::trackDownNodes);
  }

  /** Replaces the receipt of the connection's oldest open batch. */
  public synchronized void putReceipt(Key key, long connectionToken, long receiptNanos) {
    receiptNanosByKey.computeIfAbsent(key, _ -> new HashMap<>()).put(connectionToken, receiptNanos);
  }

  /** Records that the connection has no open batch. */
  public synchronized void removeReceipt(Key key, long connectionToken) {
    receiptNanosByKey.computeIfPresent(key, (_, receipts) -> {
      receipts.remove(connectionToken);
      return receipts.isEmpty() ? null : receipts;
    });
  }

  synchronized boolean hasOpenBatch(LogRequest.CheckOpenBatches request) {
    long nowNanos = getNanoTime();
    return cluster.getRecentStallNanos() >= MIN_STALL_NANOS
        || receiptNanosByKey.getOrDefault(new Key(request.logId(), request.clientHash()), Map.of()).entrySet().stream()
            .anyMatch(receipt -> receipt.getKey() != request.connectionToken()
                && nowNanos - receipt.getValue() >= request.minAgeNanos());
  }

  /**
   * Completes once none of {@code nodes} can store a batch that another connection has received before
   * {@code receiptNanos}. The result is false if this node has not reached the log's leader meanwhile.
   */
  CompletableFuture<Boolean> awaitEarlierBatches(List<NodeInfo> nodes, Key key, long connectionToken,
      long receiptNanos) {
    return Futures.mapAll(nodes, node -> {
      var hasAnswered = new CompletableFuture<Boolean>();
      pollNode(node, key, connectionToken, receiptNanos, hasAnswered);
      return hasAnswered.thenApply(isAnswered -> isAnswered || !mayLead(node, key.logId()));
    }).thenApply(results -> !results.contains(false));
  }

  private boolean mayLead(NodeInfo node, long logId) {
    int leaderId = cluster.getLocalLeaderId(logId);
    return leaderId == node.nodeId() || leaderId == 0 && cluster.holdsReplica(logId) && !isLongDown(node);
  }

  private void pollNode(NodeInfo node, Key key, long connectionToken, long receiptNanos,
      CompletableFuture<Boolean> hasAnswered) {
    if (isLongDown(node)) {
      hasAnswered.complete(false);
      return;
    }
    var request =
        new LogRequest.CheckOpenBatches(key.logId(), key.clientHash(), connectionToken, getNanoTime() - receiptNanos);
    cluster.probeNode(node, request).thenAcceptAsync(response -> {
      boolean isOpen = response instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED;
      boolean isAnswer = isOpen || response instanceof Response.Done;
      Long silenceNanos = silenceNanosByWait.compute(new Wait(key, node.nodeId()),
          (_, startNanos) -> isAnswer ? null : Objects.requireNonNullElse(startNanos, receiptNanos));
      if (silenceNanos == null
          ? !isOpen || getNanoTime() - receiptNanos > MAX_WAIT_NANOS
          : getNanoTime() - silenceNanos > BATCH_TIMEOUT_NANOS) {
        hasAnswered.complete(isAnswer);
      } else {
        cluster.getEventLoop().schedule(POLL_INTERVAL_NANOS,
            () -> pollNode(node, key, connectionToken, receiptNanos, hasAnswered));
      }
    }, cluster.getEventLoop());
  }

  private boolean isLongDown(NodeInfo node) {
    return cluster.getBrokers().isDown(node.nodeId()) && Optional.ofNullable(downNanosByNodeId.get(node.nodeId()))
        .filter(downNanos -> getNanoTime() - downNanos > MAX_DOWN_NANOS).isPresent();
  }

  private long getNanoTime() {
    return cluster.getEventLoop().getNanoTime();
  }
}
