package io.tidemark.kafka;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.ProxyBrokers;
import io.tidemark.kafka.data.FetchHandler;
import io.tidemark.kafka.data.ProduceHandler;
import io.tidemark.kafka.group.GroupListHandler;
import io.tidemark.kafka.group.HiddenRefusals;
import io.tidemark.kafka.group.LateCommitGuard;
import io.tidemark.kafka.group.MembershipHandler;
import io.tidemark.kafka.group.ObservedEpochs;
import io.tidemark.kafka.group.OffsetHandler;
import io.tidemark.kafka.group.TopicRegistrations;
import io.tidemark.kafka.topic.CreateTopicsHandler;
import io.tidemark.kafka.topic.DescribeConfigsHandler;
import io.tidemark.kafka.topic.ListOffsetsHandler;
import io.tidemark.kafka.topic.MetadataHandler;
import io.tidemark.kafka.wire.ApiKey;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import java.util.concurrent.CompletableFuture;

/** The handlers of one connection to a node. Used on the connection's loop. */
final class RequestDispatcher implements Dispatcher {
  private final KafkaListener listener;
  private final Caller caller;
  private final ProduceHandler produce;
  private final ListOffsetsHandler listOffsets;
  private final MetadataHandler metadata;
  private final FetchHandler fetch;
  private final MembershipHandler membership;
  private final OffsetHandler offsets;
  private final GroupListHandler groupLists;

  RequestDispatcher(KafkaListener listener, Caller caller, ClientSoftware software) {
    this.listener = listener;
    this.caller = caller;
    produce = new ProduceHandler(caller, listener.refusals(), listener.producerIds(), software);
    listOffsets =
        new ListOffsetsHandler(caller, listener.refusals(), software == ClientSoftware.JAVA);
    metadata = new MetadataHandler(listener.cluster(), caller, new ProxyBrokers(caller.getChannel(), software));
    fetch = new FetchHandler(listener.cluster(), caller, listener.refusals(), software);
    membership = new MembershipHandler(listener.cluster(), listener.coordinator(), caller);
    ObservedEpochs observedEpochs = new ObservedEpochs();
    var guard = new LateCommitGuard(software == ClientSoftware.JAVA, caller.getChannel()::isClosed);
    offsets = new OffsetHandler(listener.coordinator(), caller, listener.refusals(), observedEpochs, guard,
        new TopicRegistrations(caller), new HiddenRefusals(listener.cluster().getEventLoop()::getNanoTime));
    groupLists = new GroupListHandler(listener.cluster(), listener.coordinator(), caller, observedEpochs);
  }

  @Override
  public CompletableFuture<Reply> dispatchRequest(Request request) {
    if (request.getKey().predatesRecordBatches(request.getVersion())) {
      return CompletableFuture.completedFuture(MessageSetRequests.refuseRequest(request, listener.refusals()));
    }
    return switch (request.getKey()) {
      case PRODUCE -> produce.handleProduce(request);
      case FETCH -> fetch.handleFetch(request);
      case INIT_PRODUCER_ID -> listener.producerIds().handleInitProducerId(request);
      case LIST_OFFSETS -> listOffsets.handleListOffsets(request);
      case METADATA -> metadata.handleMetadata(request);
      case CREATE_TOPICS -> new CreateTopicsHandler(listener.cluster(), caller).handleCreateTopics(request);
      case CREATE_PARTITIONS -> CompletableFuture.completedFuture(CreateTopicsHandler.refuseCreatePartitions(request));
      case DESCRIBE_CONFIGS -> new DescribeConfigsHandler(caller).handleDescribeConfigs(request);
      case FIND_COORDINATOR -> membership.handleFindCoordinator(request);
      case JOIN_GROUP -> membership.handleJoinGroup(request);
      case SYNC_GROUP -> membership.handleSyncGroup(request);
      case HEARTBEAT -> membership.handleHeartbeat(request);
      case LEAVE_GROUP -> membership.handleLeaveGroup(request);
      case CONSUMER_GROUP_HEARTBEAT ->
          CompletableFuture.completedFuture(MembershipHandler.refuseConsumerProtocol(request, listener.refusals()));
      case OFFSET_COMMIT -> offsets.handleOffsetCommit(request);
      case OFFSET_FETCH -> offsets.handleOffsetFetch(request);
      case DESCRIBE_GROUPS -> groupLists.handleDescribeGroups(request);
      case LIST_GROUPS -> groupLists.handleListGroups();
      case API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE ->
          throw new IllegalArgumentException(request.getKey() + " precedes authentication");
    };
  }

  @Override
  public boolean allowsPipelining(Request request) {
    return request.getKey() == ApiKey.PRODUCE && produce.isSubmitted();
  }

  @Override
  public void recordOverlap() {
    produce.recordOverlap();
  }

  @Override
  public boolean isClosed() {
    return caller.getChannel().isClosed();
  }

  @Override
  public void close(String reason) {
    fetch.close();
    caller.getChannel().onSocketClosed(reason);
  }
}
