package io.tidemark.server.runtime;

import io.tidemark.core.consensus.ReplicationMemory;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.Limits;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.ResponseBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Divides a node's memory and descriptors among their uses, for all listeners and logs together. What is not assigned
 * here is the reserve for consensus, the catalog, files and the allocator's overhead.
 */
public final class NodeResources {
  /** An estimate of the heap for one unanswered request: its message, tasks, futures and answer. */
  private static final int OPEN_REQUEST_BYTES = 1 << 10;
  private static final int SUBSCRIPTION_BYTES = 1 << 10;

  private final ResourceLimits limits;
  private final ReplicaLimit replicaLimit;
  private final ReplicationMemory replicationMemory;
  private final MemoryQuota requestQuota;
  private final long maxDelayedBytes;
  private final MemoryQuota readQuota;
  private final MemoryQuota catalogReadQuota;
  private final MemoryQuota httpReceiveQuota;
  private final MemoryQuota httpRecordQuota;
  private final ResponseBudget responseBudget;
  private final OpenRequestLimit openRequestLimit;
  private final Semaphore subscriptionPermits;
  private final ReaderEgress readerEgress;
  private final Map<EventLoop, DecompressionScheduler> schedulersByLoop = new ConcurrentHashMap<>();

  public NodeResources(ResourceLimits limits, EventLoop timerLoop) {
    this(limits, timerLoop, MemoryQuota.STALL_CHECK_COUNT);
  }

  /** A reader that holds memory for which others wait is disconnected after {@code readStallSeconds}. */
  public NodeResources(ResourceLimits limits, EventLoop timerLoop, int readStallSeconds) {
    this(limits, timerLoop, readStallSeconds, limits.directBytes() / 8);
  }

  /** Has {@code requestBytes} of direct memory for incoming frames. */
  public NodeResources(ResourceLimits limits, EventLoop timerLoop, int readStallSeconds, long requestBytes) {
    this.limits = limits;
    replicaLimit = new ReplicaLimit(limits);
    replicationMemory =
        new AtomicReplicationMemory(limits.directBytes() / 8, limits.heapBytes() / 8, limits.heapBytes() / 6);
    requestQuota = new MemoryQuota(requestBytes, timerLoop);
    maxDelayedBytes = limits.directBytes() / 16;
    readQuota = new MemoryQuota(limits.directBytes() / 4, timerLoop, readStallSeconds);
    catalogReadQuota = new MemoryQuota(Long.MAX_VALUE, timerLoop);
    httpReceiveQuota = new MemoryQuota(limits.directBytes() / 8, timerLoop, readStallSeconds);
    httpRecordQuota = new MemoryQuota(limits.heapBytes() / 4, timerLoop, readStallSeconds);
    subscriptionPermits = new Semaphore(Math.clamp(limits.heapBytes() / 5 / SUBSCRIPTION_BYTES, 1, Integer.MAX_VALUE));
    readerEgress = new ReaderEgress(timerLoop);
    openRequestLimit = new OpenRequestLimit(limits.heapBytes() / 16 / OPEN_REQUEST_BYTES);
    responseBudget = new ResponseBudget(Math.max(limits.directBytes() / 16, Limits.MAX_FRAME_BYTES / 2),
        () -> readQuota.getReferencedBytes() + catalogReadQuota.getReferencedBytes());
  }

  public ReplicaLimit getReplicaLimit() {
    return replicaLimit;
  }

  public ReplicationMemory getReplicationMemory() {
    return replicationMemory;
  }

  /** Returns the direct memory for clients' incomplete frames and unanswered batches. */
  public MemoryQuota getRequestQuota() {
    return requestQuota;
  }

  /** Returns the direct memory for the records of a log that its native and Kafka readers have yet to take. */
  public MemoryQuota getReadQuota(long logId) {
    return logId == LogDescriptor.METADATA_LOG_ID ? catalogReadQuota : readQuota;
  }

  /** Returns the direct memory for the other responses that native and Kafka clients have yet to take. */
  public ResponseBudget getResponseBudget() {
    return responseBudget;
  }

  public DecompressionScheduler getDecompressionScheduler(EventLoop loop) {
    return schedulersByLoop.computeIfAbsent(loop, DecompressionScheduler::new);
  }

  public ReaderEgress getReaderEgress() {
    return readerEgress;
  }

  /** Returns the memory for the batches that wait for their users' quotas. */
  public long getMaxDelayedBytes() {
    return maxDelayedBytes;
  }

  /** Returns one permit for each subscription that the heap allows. It is never waited for. */
  public Semaphore getSubscriptionPermits() {
    return subscriptionPermits;
  }

  public OpenRequestLimit getOpenRequestLimit() {
    return openRequestLimit;
  }

  /** Returns the direct memory for the batches that HTTP reads have received from a replica. */
  public MemoryQuota getHttpReceiveQuota() {
    return httpReceiveQuota;
  }

  /** Returns the heap for the records that HTTP reads decompress and convert. */
  public MemoryQuota getHttpRecordQuota() {
    return httpRecordQuota;
  }

  /** Returns the heap for the bodies and buffers of open HTTP requests. */
  public long getHttpRequestBytes() {
    return limits.heapBytes() / 4;
  }

  /** Returns the heap for the history of all replicas. */
  public long getHistoryBytes() {
    return limits.heapBytes() / 16;
  }

  /** Returns how many admitted connections of clients the descriptors allow. */
  public long getMaxClientCount() {
    return replicaLimit.getMaxClientCount();
  }

  /** Returns how many connections that are not yet admitted the descriptors allow. */
  public long getMaxUnauthenticatedCount() {
    return limits.descriptorCount() / 8;
  }
}
