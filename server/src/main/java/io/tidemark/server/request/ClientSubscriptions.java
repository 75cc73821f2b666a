package io.tidemark.server.request;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.server.read.PacedConnection;
import io.tidemark.server.read.Subscription;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.Connection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The subscriptions of one connection, by request id. */
public final class ClientSubscriptions {
  private static final int MAX_SUBSCRIPTIONS = 16_384;
  private static final Failure NO_HEAP = Failure.of(ErrorCode.OVERLOADED, "this process has no heap for more"
      + " subscriptions; read from another, use fewer readers or partitions, or give it a larger heap");
  /** A forwarded subscription also has a reader in the node's own client. */
  private static final int PERMITS_PER_FORWARDED_SUBSCRIPTION = 4;

  private record Forwarded(ForwardedSubscription subscription, Semaphore permits) {
    void close() {
      subscription.close();
      permits.release(PERMITS_PER_FORWARDED_SUBSCRIPTION);
    }
  }

  private final Map<Long, Subscription> subscriptions = new LinkedHashMap<>();
  private final Map<Long, Forwarded> forwardedSubscriptions = new LinkedHashMap<>();

  boolean isEmpty() {
    return subscriptions.isEmpty() && forwardedSubscriptions.isEmpty();
  }

  /** Creates a subscription and passes it to {@code source}, unless the connection may not have it. */
  public void openSubscription(Consumer<Subscription> source, Connection connection, long requestId,
      LogRequest.Subscribe request, NodeResources resources) {
    if (subscriptions.size() >= MAX_SUBSCRIPTIONS || subscriptions.containsKey(requestId)) {
      connection.send(requestId, Failure.of(ErrorCode.LIMIT_EXCEEDED, "request id " + requestId
          + " is in use, or the connection has " + MAX_SUBSCRIPTIONS + " subscriptions; close some"));
      return;
    }
    boolean isCounted = request.logId() != LogDescriptor.METADATA_LOG_ID;
    if (isCounted && !resources.getSubscriptionPermits().tryAcquire()) {
      connection.send(requestId, NO_HEAP);
      return;
    }
    var paced = new PacedConnection(connection, resources.getReaderEgress());
    // The nodes follow the metadata log through subscriptions, which must not wait behind those of readers.
    Subscription subscription = new Subscription(request.logId() == LogDescriptor.METADATA_LOG_ID ? connection : paced,
        requestId, request, resources.getReadQuota(request.logId()), () -> {
          subscriptions.remove(requestId);
          paced.discardFrames();
          resources.getSubscriptionPermits().release(isCounted ? 1 : 0);
        });
    subscriptions.put(requestId, subscription);
    source.accept(subscription);
  }

  /** Returns the refusal if the node has no heap for the subscription. */
  Optional<Failure> addForwardedSubscription(long requestId, ForwardedSubscription subscription,
      NodeResources resources) {
    if (!resources.getSubscriptionPermits().tryAcquire(PERMITS_PER_FORWARDED_SUBSCRIPTION)) {
      return Optional.of(NO_HEAP);
    }
    forwardedSubscriptions.put(requestId, new Forwarded(subscription, resources.getSubscriptionPermits()));
    return Optional.empty();
  }

  public void controlSubscription(long requestId, StreamControl control) {
    Forwarded forwarded = forwardedSubscriptions.get(requestId);
    if (forwarded != null && control instanceof StreamControl.AddCredit credit) {
      forwarded.subscription().addCredit(credit.creditBytes());
    } else if (forwarded != null && control instanceof StreamControl.Unsubscribe) {
      forwardedSubscriptions.remove(requestId);
      forwarded.close();
    }
    Subscription subscription = subscriptions.get(requestId);
    if (subscription == null) {
      return;
    }
    switch (control) {
      case StreamControl.AddCredit credit -> subscription.addCredit(credit.creditBytes());
      case StreamControl.FetchBlocks fetch -> subscription.fetchBlocks(fetch);
      case StreamControl.CancelFetch cancel -> subscription.cancelFetch(cancel.fetchId());
      case StreamControl.Unsubscribe _ -> subscription.close();
    }
  }

  public void close() {
    List.copyOf(subscriptions.values()).forEach(Subscription::close);
    forwardedSubscriptions.values().forEach(Forwarded::close);
    forwardedSubscriptions.clear();
  }
}
