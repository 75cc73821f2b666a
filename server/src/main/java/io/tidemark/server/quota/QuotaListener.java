package io.tidemark.server.quota;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Holds one connection of a user to its quota, for every interface. Only batches and credit wait. All other requests
 * overtake them, so checkpoints, snapshots and pings are never delayed. See journal/decisions/233-user-quotas.md.
 */
final class QuotaListener implements ConnectionListener {
  private final UserQuotas quotas;
  private final UserUsage usage;
  private final ConnectionListener target;
  private final Map<Long, MeteredSubscription> subscriptions = new LinkedHashMap<>();
  private @Nullable AppendQueue appends;

  QuotaListener(UserQuotas quotas, UserUsage usage, ConnectionListener target) {
    this.quotas = quotas;
    this.usage = usage;
    this.target = target;
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    switch (message) {
      case LogRequest.Append _,LogRequest.ConditionalAppend _,LogRequest.Produce _ -> {
        if (appends == null) {
          appends = new AppendQueue(quotas, usage, connection, target);
        }
        appends.submitBatch(requestId, message, payload);
      }
      case LogRequest.Subscribe request -> openSubscription(connection, requestId, request);
      case StreamControl.AddCredit credit -> {
        MeteredSubscription subscription = subscriptions.get(requestId);
        if (subscription != null) {
          subscription.addCredit(credit.creditBytes());
        }
      }
      case StreamControl.Unsubscribe _ -> {
        Optional.ofNullable(subscriptions.get(requestId)).ifPresent(MeteredSubscription::endSubscription);
        target.onMessage(connection, requestId, message, payload);
      }
      default -> target.onMessage(connection, requestId, message, payload);
    }
  }

  @Override
  public void onFrameProgress(Connection connection) {
    target.onFrameProgress(connection);
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    if (appends != null) {
      appends.close();
    }
    List.copyOf(subscriptions.values()).forEach(MeteredSubscription::endSubscription);
    target.onClosed(connection, reason);
  }

  private void openSubscription(Connection connection, long requestId, LogRequest.Subscribe request) {
    if (subscriptions.containsKey(requestId)) {
      connection.send(requestId, Failure.of(ErrorCode.LIMIT_EXCEEDED, "request id " + requestId + " is in use"));
      return;
    }
    var subscription = new MeteredSubscription(usage, connection, requestId, target,
        ended -> subscriptions.remove(requestId, ended));
    subscriptions.put(requestId, subscription);
    subscription.subscribe(request, quotas.isLoadedOnDemand() || usage.getReads().isLimited());
  }
}
