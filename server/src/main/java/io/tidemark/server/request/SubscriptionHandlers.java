package io.tidemark.server.request;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.MemoryQuota;

/** Opens and controls subscriptions, and reports what Kafka clients have fetched. */
record SubscriptionHandlers(ReplicaManager replicas, MetadataService metadata) {
  void registerHandlers(RequestTable.Builder table) {
    table.addUncountedHandler(LogRequest.Subscribe.class, this::openSubscription);
    table.addUncountedHandler(StreamControl.AddCredit.class, SubscriptionHandlers::controlSubscription);
    table.addUncountedHandler(StreamControl.FetchBlocks.class, SubscriptionHandlers::controlSubscription);
    table.addUncountedHandler(StreamControl.CancelFetch.class, SubscriptionHandlers::controlSubscription);
    table.addUncountedHandler(StreamControl.Unsubscribe.class, SubscriptionHandlers::controlSubscription);
    table.addHandler(LogRequest.ListFetchRanges.class, this::listFetchRanges);
  }

  private void openSubscription(LogRequest.Subscribe request, RequestContext context) {
    ClientSubscriptions subscriptions = context.client().getSubscriptions();
    MemoryQuota quota = replicas.getResources().getReadQuota(request.logId());
    context.client().getRouter().routeRequest(request, context,
        replica -> subscriptions.openSubscription(replica::submitSubscription, context.connection(),
            context.requestId(), request, replicas.getResources()),
        location -> {
          var subscription = new ForwardedSubscription(replicas.getLoopContext(request.logId()), quota,
              context.connection(), request, context.responder());
          subscriptions.addForwardedSubscription(context.requestId(), subscription, replicas.getResources())
              .ifPresentOrElse(context.responder()::respond,
                  () -> metadata.runIfLogExists(request.logId(), context.responder(),
                      () -> subscription.open(location)));
        });
  }

  private static void controlSubscription(StreamControl control, RequestContext context) {
    context.client().getSubscriptions().controlSubscription(context.requestId(), control);
  }

  private void listFetchRanges(LogRequest.ListFetchRanges request, RequestContext context) {
    context.responder().respond(new ReadResponse.FetchRangeList(
        replicas.getServices().fetchRanges().listRanges(request.logId(), request.clientHash())));
  }
}
