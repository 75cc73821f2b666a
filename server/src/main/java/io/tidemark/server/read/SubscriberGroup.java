package io.tidemark.server.read;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The subscriptions to one source whose connections share an event loop. */
final class SubscriberGroup {
  private final FanOut fanOut;
  private final EventLoop eventLoop;
  /** Owned by {@code eventLoop}. */
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  /** Owned by the source's event loop, which calls the other methods unless noted. */
  private int memberCount;

  SubscriberGroup(FanOut fanOut, EventLoop eventLoop) {
    this.fanOut = fanOut;
    this.eventLoop = eventLoop;
  }

  FanOut getFanOut() {
    return fanOut;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  void addSubscription(Subscription subscription, ReadResponse.Subscribed opening) {
    memberCount++;
    eventLoop.execute(() -> {
      subscriptions.add(subscription);
      subscription.start(this, opening);
    });
  }

  /** Called on this group's event loop. */
  void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
    fanOut.submitRemoval(this, subscription);
  }

  int countRemoval() {
    return --memberCount;
  }

  void publish(List<RecordChunk> chunks, SourceState state) {
    chunks.forEach(chunk -> chunk.batches().retain());
    eventLoop.execute(() -> {
      for (Subscription subscription : subscriptions) {
        subscription.offerRecords(chunks, state);
      }
      RecordChunk.releaseAll(chunks);
    });
  }

  void failSubscriptions(Failure failure, boolean includeLocal) {
    eventLoop.execute(() -> subscriptions.stream()
        .filter(subscription -> includeLocal || !subscription.getRequest().local())
        .forEach(subscription -> subscription.fail(failure)));
  }
}
