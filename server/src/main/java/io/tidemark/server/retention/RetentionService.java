package io.tidemark.server.retention;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.retention.AppendTimes;
import io.tidemark.core.retention.PartitionPolicies;
import io.tidemark.core.retention.RetentionExplainer;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.server.archive.ArchiveAccess;
import io.tidemark.server.repair.SpaceService;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.AppendRateMeter;
import io.tidemark.server.service.EntryListener;
import io.tidemark.server.service.ReplicaAccess;
import io.tidemark.server.service.ReplicaContext;

import io.tidemark.server.snapshot.BlobReads;
import io.tidemark.server.snapshot.BlobReconciler;
import io.tidemark.server.snapshot.BlobScrubber;
import io.tidemark.server.snapshot.BlobVerifier;
import io.tidemark.server.snapshot.SnapshotReceiver;
import io.tidemark.server.snapshot.TransferPacer;
import io.tidemark.server.snapshot.UploadCoordinator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The retention work of one running replica. It has no thread or clock of its own. */
public final class RetentionService implements EntryListener {
  private static final long SPARE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ReplicaAccess replica;
  private final AppendRateMeter appendRate = new AppendRateMeter();
  private final ReplicaLagTracker lagTracker;
  private final AppendTimes appendTimes = new AppendTimes();
  private final AppendTimeLoader appendTimeLoader;
  private final PlannerDriver planner;
  private final BlobVerifier verifier;
  private final SnapshotReceiver receiver;
  private final UploadCoordinator uploads;
  private final BlobReconciler reconciler;
  private final BlobScrubber scrubber;
  private final BlobReads blobReads;
  private final DecisionQueries decisions;
  private final NameRecall nameRecall;
  private long spareCheckNanos;
  private boolean inputsChanged;

  public RetentionService(ReplicaContext context, SpaceService space, ArchiveAccess archive) {
    replica = new ReplicaAccess(context);
    TransferPacer pacer = new TransferPacer(replica, appendRate);
    appendTimeLoader = new AppendTimeLoader(replica, appendTimes);
    lagTracker = new ReplicaLagTracker(this, replica.getNanoTime());
    verifier = new BlobVerifier(replica);
    receiver = new SnapshotReceiver(replica, verifier);
    uploads = new UploadCoordinator(replica, receiver, pacer);
    planner = new PlannerDriver(replica, uploads, archive.uploadFailures());
    reconciler = new BlobReconciler(replica, verifier, receiver, space, archive);
    scrubber = new BlobScrubber(replica, reconciler);
    blobReads = new BlobReads(replica, verifier, reconciler, pacer);
    decisions = new DecisionQueries(replica, verifier, reconciler);
    nameRecall = new NameRecall(replica, decisions);
    verifier.startLoading(reconciler::reportDamage);
    reconciler.writeDuePage();
    spareCheckNanos = replica.getNanoTime();
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    switch (request) {
      case LogRequest.Control control -> {
        return control.command() instanceof SnapshotCommand.AbortSnapshot abort
            && uploads.refuseOtherUser(abort.snapshotId(), control.actor(), responder)
            || nameRecall.deferRegistration(control, responder) || planner.interceptCommand(control, responder);
      }
      case LogRequest.Inspect inspect when inspect.query() instanceof Query.RetentionQuery query ->
          answerQuery(query, responder);
      case SnapshotRequest.WriteSnapshotChunk write -> uploads.writeChunk(write, payload, responder);
      case SnapshotRequest.FinishSnapshot finish -> uploads.finishUpload(finish, responder);
      case SnapshotRequest.CopySnapshotChunk copy ->
          receiver.writeChunk(copy.snapshotId(), copy.position(), payload, responder::respond);
      case SnapshotRequest.FlushSnapshotCopy flush -> receiver.flushCopy(flush.snapshotId(), flush.sha256(),
          responder::respond);
      case SnapshotRequest.ReadSnapshotChunk read -> blobReads.readSnapshotChunk(read, responder);
      case SnapshotRequest.ReadBlobChunk read -> blobReads.readBlobChunk(read, responder);
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Any event can change the planner's inputs: a follower's report, a refused append, a deleted segment. */
  @Override
  public void onActivity() {
    inputsChanged = true;
  }

  @Override
  public void onDeadline() {
    inputsChanged = false;
    if (replica.getRaft().canServeReads()) {
      appendRate.addSample(replica.getNanoTime(), replica.getVisibleTail().bytePosition());
    } else {
      appendRate.clearSamples();
    }
    lagTracker.onActivity(replica.getRaft(), replica.getNanoTime());
    planner.runPlanner();
    uploads.checkUploads();
    receiver.removeAbandonedCopies();
    reconciler.writeDuePage();
    reconciler.maintainBlobs();
    checkSpares();
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return inputsChanged
        ? OptionalLong.of(replica.getNanoTime())
        : Deadlines.findEarliest(planner.getDeadlineNanos(), uploads.getDeadlineNanos(), receiver.getDeadlineNanos(),
            reconciler.getDeadlineNanos());
  }

  @Override
  public void onScrubTurn(Runnable requestNextTurn) {
    scrubber.continueScrub(requestNextTurn);
    // An idle log has no deadline.
    checkSpares();
  }

  /** Plans at every segment start and command, because a small log can pass all its thresholds in 100 ms. */
  @Override
  public void onEntryApplied(EntryHeader header) {
    appendTimes.addEntry(header);
    appendRate.addEntryTime(header.timeMillis());
    if (header.startsSegment() || header.type() != EntryType.DATA) {
      reconciler.writeDuePage();
      planner.schedulePlan();
    }
  }

  @Override
  public boolean isComplete() {
    return reconciler.holdsRequiredBlobs();
  }

  @Override
  public void close() {
    uploads.cancelUploads();
  }

  public boolean isBlobVerified(String name) {
    return verifier.isVerified(name);
  }

  public ReplicaLagTracker getLagTracker() {
    return lagTracker;
  }

  public RetentionExplainer createExplainer() {
    return new RetentionExplainer(replica.getState(), replica.getExtent(), appendTimes,
        replica.context().replica().getTimeMillis(), appendRate.getBytesPerSecond());
  }

  /** Returns the end of the durable records of each replica by node id, as {@code leader} knows it. */
  Map<Integer, Long> getDurableOffsets(Leader leader) {
    return planner.getDurableOffsets(leader);
  }

  private void checkSpares() {
    if (replica.getNanoTime() - spareCheckNanos >= SPARE_CHECK_INTERVAL_NANOS) {
      spareCheckNanos = replica.getNanoTime();
      replica.context().store().deleteUnusedSpares();
    }
  }

  private void answerQuery(Query.RetentionQuery query, Responder responder) {
    // An idle log takes no samples, and would forecast forever with the rate of its last appends.
    appendRate.addSample(replica.getNanoTime(), replica.getVisibleTail().bytePosition());
    RetentionState state = replica.getState();
    RetentionExplainer explainer = createExplainer();
    if (query instanceof Query.ListConsumers || query instanceof Query.ExplainRetention) {
      appendTimeLoader.loadMissingTimes();
    }
    switch (query) {
      case Query.GetSettings _ -> responder.respond(new Response.Settings(state.getSettings(), state.getBudgetBytes()));
      case Query.ListConsumers _ -> responder.respond(new ConsumerResponse.ConsumerList(explainer.listConsumers()));
      case Query.ListSnapshots _ ->
          responder.respond(new SnapshotResponse.SnapshotList(state.getSnapshots().listSnapshots(),
              state.getSnapshots().listUnrestrictedIds()));
      case Query.PreviewEviction preview -> responder.respond(explainer.previewEviction(preview.name()));
      case Query.ExplainRetention explain -> responder.respond(new RetentionResponse.Explanation(
          explain.knowsArchiveHolder() ? explainer.explainRetention()
              : explainer.explainRetention().withoutArchiveHolder()));
      case Query.FindStart find -> responder.respond(findStart(find.consumerName()));
      case Query.GetLogPolicy _ -> responder.respond(PartitionPolicies.getLogPolicy(state));
      case Query.GetUsage(boolean abortsSilentUploads) ->
          responder
              .respond(explainer.describeUsage().withSilentUploadBytes(uploads.sumSilentBytes(abortsSilentUploads)));
      case Query.ListDecisions list -> decisions.listDecisions(list.fromId(), responder);
      case Query.FindDecision find -> decisions.findDecision(find.offset(), responder);
    }
  }

  private Response findStart(String consumerName) {
    Response response = replica.context().replica().findStart(consumerName, replica.getExtent());
    return response instanceof ConsumerResponse.StartPoint start
        ? start.withChanges(PartitionPolicies.findChanges(replica.getState(), consumerName,
            replica.context().nodeDirectory().getClusterFormat()))
        : response;
  }
}
