package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.retention.ShardHolders;
import io.tidemark.core.shard.ShardCoordinator;
import io.tidemark.core.state.DataEntries;
import io.tidemark.core.state.Proposal;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.server.archive.ArchiveAccess;
import io.tidemark.server.archive.ArchiveLookups;
import io.tidemark.server.lookup.TimestampLookups;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Answers the requests to a running replica, other than appends and subscriptions. */
final class ReplicaRequests {
  private static final int MAX_COMMAND_BYTES = 64 << 10;
  private static final int MAX_OPEN_REQUESTS = 65_536;
  private static final int MAX_LISTED_ENTRY_BYTES = 256 << 10;

  /** A request that is answered at the latest when the run ends. */
  private final class OpenRequest implements Responder {
    private final Responder target;

    OpenRequest(Responder target) {
      this.target = target;
    }

    @Override
    public void respond(Response response, List<ByteBuf> payload) {
      context.eventLoop().dispatch(() -> {
        if (openRequests.remove(this)) {
          target.respond(response, payload);
        } else {
          payload.forEach(ByteBuf::release);
        }
      });
    }
  }

  private final ReplicaContext context;
  private final Replica replica;
  private final RaftReplica raft;
  private final List<ReplicaService> services;
  private final TimestampLookups timestampLookups;
  private final ArchiveAccess archive;
  private final ShardCoordinator shardCoordinator = new ShardCoordinator();
  private final Set<OpenRequest> openRequests = new LinkedHashSet<>();

  ReplicaRequests(ReplicaContext context, List<ReplicaService> services, ArchiveAccess archive) {
    this.archive = archive;
    this.context = context;
    this.services = services;
    replica = context.replica();
    raft = replica.getRaft();
    timestampLookups = new TimestampLookups(context);
  }

  void handleRequest(LogRequest request, ByteBuf payload, Responder target) {
    if (openRequests.size() >= MAX_OPEN_REQUESTS) {
      target.respond(Failure.of(ErrorCode.OVERLOADED, MAX_OPEN_REQUESTS + " requests are open; retry later"));
      return;
    }
    OpenRequest responder = new OpenRequest(target);
    openRequests.add(responder);
    switch (request) {
      case LogRequest.Control control -> handleControl(control, responder);
      case LogRequest.RenewShards renew -> renewShards(renew, responder);
      case ReplicaRequest.ChangeMembership change -> responder.respond(replica.changeMembership(change));
      case LogRequest.Inspect inspect when inspect.local() && raft.canServeReads() -> answerQuery(inspect, responder);
      case LogRequest.Inspect inspect -> raft.addReadBarrier(passed -> {
        if (passed) {
          answerQuery(inspect, responder);
        } else {
          responder.respond(replica.createUnavailableFailure());
        }
      });
      default -> delegateRequest(request, payload, responder);
    }
  }

  /** Fails the open requests with the one code that leaves open whether they took effect. */
  void close() {
    List.copyOf(openRequests).forEach(request -> request.respond(replica.createNotLeaderFailure()));
  }

  private void renewShards(LogRequest.RenewShards request, Responder responder) {
    RaftReplica raft = replica.getRaft();
    if (raft.getLeader() == null) {
      responder.respond(replica.createNotLeaderFailure());
      return;
    }
    raft.addReadBarrier(passed -> {
      Leader leader = raft.getLeader();
      responder.respond(!passed || leader == null ? replica.createNotLeaderFailure()
          : shardCoordinator.renewShards(request, raft.getTerm(), leader.getTermStartNanos(),
              context.eventLoop().getNanoTime(),
              shard -> ShardHolders.isUnopened(replica.getRetention(), request.consumerName(), shard,
                  request.shardCount())));
    });
  }

  private void handleControl(LogRequest.Control control, Responder responder) {
    Proposal.Control proposal = Proposal.Control.ofRequest(control, responder::respond);
    try {
      validateControl(control, proposal.getSize());
    } catch (IllegalArgumentException e) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, Objects.requireNonNull(e.getMessage())));
      return;
    }
    if (replica.remembersToken(control.token()) || !offerToServices(control, Unpooled.EMPTY_BUFFER, responder)) {
      replica.propose(proposal);
    }
  }

  private void validateControl(LogRequest.Control control, int encodedBytes) {
    Names.requireValidText("actor", control.actor());
    if (encodedBytes > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException("a command of " + encodedBytes + " bytes exceeds " + MAX_COMMAND_BYTES);
    }
    if (control.command() instanceof SessionCommand.OpenSession(String name) && !name.isEmpty()) {
      Names.requireValidName("session name", name);
    }
    if (control.command() instanceof ConsumerCommand.RegisterConsumer register
        && (register.shardCount() != 0 || !register.filter().matchesAll())
        && replica.getClusterFormat() < FormatVersion.V3) {
      throw new IllegalArgumentException("a consumer cannot have a filter or shards until every node is upgraded");
    }
    if (control.command() instanceof SessionCommand.DeleteSession delete) {
      Names.requireValidName("session name", delete.name());
      if (Names.requireValidText("reason", delete.reason()).isBlank()) {
        throw new IllegalArgumentException("reason is blank; the decision record of a deletion needs one");
      }
    }
    if (control.logId() == LogDescriptor.METADATA_LOG_ID
        && !control.actor().startsWith(EventLoopContext.NODE_ACTOR_PREFIX)
        && !(control.command() instanceof PolicyCommand.RecordTrustedDisk)) {
      throw new IllegalArgumentException("only nodes write to log " + context.descriptor().name());
    }
  }

  private void answerQuery(LogRequest.Inspect inspect, Responder responder) {
    Watermarks watermarks = raft.getWatermarks();
    switch (inspect.query()) {
      case Query.GetOffsets get when get.prefersVersion() ->
          responder.respond(new ReadResponse.Version(replica.getVersion()));
      case Query.GetOffsets get when get.prefersLocalFloor() ->
          responder
              .respond(new Response.Offsets(watermarks.getLocalFloor().offset(), watermarks.getVisible().getOffset()));
      case Query.GetOffsets _ ->
          responder.respond(new Response.Offsets(watermarks.getFloor().offset(), watermarks.getVisible().getOffset()));
      case Query.FindOffset find -> new ArchiveLookups(archive).findOffset(find.timeMillis(), responder);
      case Query.FindTimestamp find -> new ArchiveLookups(archive).findRecord(find.minTimestamp(), responder,
          () -> timestampLookups.findRecord(find.minTimestamp(), responder));
      case Query.CheckArchiveClosed _ -> responder.respond(archive.checkClosed());
      case Query.ListNumberedBatches list -> listNumberedBatches(list, responder);
      case Query.ListSessions list -> responder.respond(replica.listSessions(list.afterName()));
      case Query.DescribeProducer query -> responder.respond(replica.describeProducer(query.producerId()).toResponse());
      case Query.RetentionQuery _ -> delegateRequest(inspect, Unpooled.EMPTY_BUFFER, responder);
    }
  }

  private void listNumberedBatches(Query.ListNumberedBatches query, Responder responder) {
    long fromOffset = query.fromOffset();
    long endOffset = raft.getWatermarks().getVisible().getOffset();
    Optional<Failure> refusal = fromOffset < 0 || fromOffset >= endOffset
        ? Optional.of(
            Failure.of(ErrorCode.OFFSET_OUT_OF_RANGE, "fromOffset=" + fromOffset + " is not in [0, " + endOffset + ")"))
        : replica.getRetention().checkRead(fromOffset, "");
    if (refusal.isPresent()) {
      responder.respond(refusal.get());
      return;
    }
    Consumer<List<Entry>> onRead = entries -> {
      List<Entry> dataEntries = entries.stream()
          .filter(entry -> entry.header().type().hasBatches() && entry.header().getEndOffset() > fromOffset)
          .toList();
      // The floor may have passed fromOffset during the read.
      Optional<Failure> failure = replica.getRetention().checkRead(fromOffset, "");
      if (failure.isPresent() || dataEntries.isEmpty() || dataEntries.getFirst().header().firstOffset() > fromOffset) {
        responder.respond(failure.orElseGet(replica::createUnavailableFailure));
        return;
      }
      responder.respond(new SessionResponse.NumberedBatches(
          dataEntries.stream().flatMap(entry -> DataEntries.listNumberedBatches(entry, query.sessionName()).stream())
              .toList(),
          dataEntries.getLast().header().getEndOffset()));
    };
    if (archive.isArchiveOnly(fromOffset)) {
      archive.readEntries(fromOffset, MAX_LISTED_ENTRY_BYTES, onRead, responder::respond);
    } else {
      raft.readVisibleEntries(new ReadTarget(ReadTarget.Key.OFFSET, fromOffset), MAX_LISTED_ENTRY_BYTES, onRead);
    }
  }

  private void delegateRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (!offerToServices(request, payload, responder)) {
      responder.respond(
          Failure.of(ErrorCode.MALFORMED_REQUEST, request.getClass().getSimpleName() + " is not supported"));
    }
  }

  private boolean offerToServices(LogRequest request, ByteBuf payload, Responder responder) {
    return services.stream().anyMatch(service -> service.handleRequest(request, payload, responder));
  }
}
