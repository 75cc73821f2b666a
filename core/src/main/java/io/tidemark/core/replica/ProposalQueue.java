package io.tidemark.core.replica;

import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
/**
 * The proposals that wait for their entries, bounded in bytes and in time. Waiting sessions get equal shares of the
 * log's bytes, by weighted fair queueing, and a command waits for no session's backlog. A session's batches keep
 * their order, and so do commands. The batch that would finish first under equal shares goes first, so a small one
 * passes the large ones of any number of sessions.
 */
final class ProposalQueue {
  /** From this size, a session can queue only one batch. */
  static final int SHARED_BYTES = 64 << 20;
  /** After this wait, a batch is removed unless it is one of its session's next two, or within its credit. */
  static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_BATCH_BYTES = SHARED_BYTES / 2 * 3;
  /** Commands are small and may be what frees the log, so batches cannot exclude them. */
  private static final int MAX_BYTES = 2 * SHARED_BYTES;
  /** What a queued proposal costs besides its payload. */
  private static final int PROPOSAL_OVERHEAD_BYTES = 512;
  private static final int NUMBER_RANGE_HEAP_BYTES = 40;

  /** One session's use of the queue. A tag is a virtual time, in bytes that each waiting session has been served. */
  private static final class Flow {
    int queuedCount;
    long finishTag;
  }

  private record Item(Proposal proposal, Flow flow, long startTag, long finishTag, long arrivalIndex,
      long arrivalNanos) {}

  private final Queue<Item> items =
      new PriorityQueue<>(Comparator.comparingLong(Item::finishTag).thenComparingLong(Item::arrivalIndex));
  private final Map<Long, Flow> flowsBySessionId = new HashMap<>();
  private final Flow commandFlow = new Flow();
  private long virtualTime;
  private int waitingFlowCount;
  private long arrivalCount;
  private long queuedBytes;
  private long lastExpiryNanos;

  boolean isEmpty() {
    return items.isEmpty();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Adds {@code proposal}, or returns false if the queue has no room for it. */
  boolean offerProposal(Proposal proposal, long nowNanos) {
    if (items.isEmpty()) {
      flowsBySessionId.clear();
      lastExpiryNanos = nowNanos;
    }
    if (!(proposal instanceof Proposal.Batch batch)) {
      return queuedBytes < MAX_BYTES && addItem(proposal, commandFlow, virtualTime, nowNanos);
    }
    if (queuedBytes >= MAX_BATCH_BYTES) {
      return false;
    }
    Flow flow = flowsBySessionId.computeIfAbsent(batch.append().sessionId(), _ -> new Flow());
    return (queuedBytes < SHARED_BYTES || flow.queuedCount == 0)
        && addItem(batch, flow, Math.max(virtualTime, flow.finishTag), nowNanos);
  }

  Proposal removeNext() {
    Item item = items.remove();
    virtualTime = Math.max(virtualTime + Math.ceilDiv(computeQueuedBytes(item.proposal()), waitingFlowCount),
        item.startTag());
    releaseItem(item);
    return item.proposal();
  }

  /**
   * Removes and returns the batches beyond their session's share: each one that has waited for {@link #MAX_WAIT_NANOS}
   * behind twice {@code creditBytes} of its session, and those after it, which could not be stored without it. That
   * slows down the producers that ignore credit.
   */
  List<Proposal> removeExcessBatches(long creditBytes, long nowNanos) {
    if (items.isEmpty() || nowNanos - lastExpiryNanos < MAX_WAIT_NANOS / 4) {
      return List.of();
    }
    lastExpiryNanos = nowNanos;
    List<Item> kept = new ArrayList<>();
    List<Proposal> removed = new ArrayList<>();
    Map<Flow, Integer> countsByFlow = new HashMap<>();
    Map<Flow, Long> firstTagsByFlow = new HashMap<>();
    while (!items.isEmpty()) {
      Item item = items.remove();
      Flow flow = item.flow();
      long earlierBytes = item.startTag() - firstTagsByFlow.computeIfAbsent(flow, _ -> item.startTag());
      if (item.proposal() instanceof Proposal.Batch
          && countsByFlow.merge(flow, 1, Integer::sum) > Limits.MIN_SESSION_WINDOW_BATCHES
          && (nowNanos - item.arrivalNanos() >= MAX_WAIT_NANOS && earlierBytes >= 2 * creditBytes
              || item.startTag() >= flow.finishTag)) {
        flow.finishTag = Math.min(flow.finishTag, item.startTag());
        releaseItem(item);
        removed.add(item.proposal());
      } else {
        kept.add(item);
      }
    }
    items.addAll(kept);
    flowsBySessionId.values().removeIf(flow -> flow.queuedCount == 0 && flow.finishTag <= virtualTime);
    return removed;
  }

  private boolean addItem(Proposal proposal, Flow flow, long startTag, long nowNanos) {
    int sizeBytes = computeQueuedBytes(proposal);
    waitingFlowCount += flow.queuedCount++ == 0 ? 1 : 0;
    flow.finishTag = flow.equals(commandFlow) ? startTag : startTag + sizeBytes;
    queuedBytes += sizeBytes;
    return items.add(new Item(proposal, flow, startTag, flow.finishTag, arrivalCount++, nowNanos));
  }

  private void releaseItem(Item item) {
    waitingFlowCount -= --item.flow().queuedCount == 0 ? 1 : 0;
    queuedBytes -= computeQueuedBytes(item.proposal());
  }

  private static int computeQueuedBytes(Proposal proposal) {
    int rangeCount = proposal instanceof Proposal.Batch batch ? batch.append().numberRanges().size() : 0;
    return proposal.getSize() + PROPOSAL_OVERHEAD_BYTES + rangeCount * NUMBER_RANGE_HEAP_BYTES;
  }
}
