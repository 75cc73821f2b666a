package io.tidemark.server.replica;

import io.tidemark.core.log.Entry;
import io.tidemark.core.replica.Replica;
import io.tidemark.server.archive.ArchiveAccess;
import io.tidemark.server.archive.ArchiveService;
import io.tidemark.server.archive.UploadFailures;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.leadership.LeadershipService;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.read.FanOut;
import io.tidemark.server.read.ReadContext;
import io.tidemark.server.repair.GapService;
import io.tidemark.server.repair.RepairService;
import io.tidemark.server.repair.SpaceService;
import io.tidemark.server.repair.TrustService;
import io.tidemark.server.retention.RetentionService;
import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.ReaderEgress;
import io.tidemark.server.service.EntryListener;
import io.tidemark.server.service.ReplicaAccess;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;

/** Creates the services of one {@link ReplicaIncarnation}, and passes its events to them. Used on its event loop. */
final class ReplicaServices {
  private final ReplicaContext context;
  private final CatchUpBudget catchUpBudget;
  private final RepairService repair;
  private final SpaceService space;
  private final StatusService status;
  /** In the order in which they get requests and events. */
  private final List<ReplicaService> all;
  private final List<EntryListener> entryListeners;
  private final LeaderSampler sampler;
  private final ReplicaRecordSource recordSource;
  private final FanOut fanOut;
  private final ReaderEgress readerEgress;
  private final ReplicaRequests requests;

  ReplicaServices(LogReplica owner, ReplicaIncarnation.Setup setup, Replica replica, Executor guardedExecutor) {
    NodeConfig config = setup.config();
    NodeServices node = setup.services();
    EventLoopContext loop = setup.loop();
    catchUpBudget = new CatchUpBudget(node.backgroundReads(), loop.eventLoop().getNanoTime());
    context = new ReplicaContext(config, setup.descriptor(), node.nodeDirectory(), replica, setup.store(),
        loop.eventLoop(), guardedExecutor, setup.environment().network().getAllocator(), loop.client(), catchUpBudget);
    repair = new RepairService(context, owner::restart);
    space = new SpaceService(context, owner.getSpaceAccount());
    var archive = new ArchiveAccess(new ReplicaAccess(context), node.archives(), loop.random(), new UploadFailures());
    var retention = new RetentionService(context, space, archive);
    status = new StatusService(context);
    all = List.of(space, new ArchiveService(archive, retention::isBlobVerified), retention, repair,
        new GapService(context, owner::discardFiles),
        new TrustService(context), new LeadershipService(context), status,
        new OutageReporter(context), new ReadStateService(context));
    entryListeners = all.stream().filter(EntryListener.class::isInstance).map(EntryListener.class::cast).toList();
    sampler = new LeaderSampler(setup.descriptor().logId(), replica.getRaft(), retention, node.peerHealth());
    readerEgress = node.resources().getReaderEgress();
    recordSource = new ArchivedRecordSource(replica, archive);
    fanOut = new FanOut(recordSource,
        new ReadContext("node " + config.nodeId(), setup.descriptor().name(), loop.eventLoop(), guardedExecutor,
            catchUpBudget, config.electionTimeout().multipliedBy(2), config.leaderStallTimeout(),
            setup.environment().computeExecutor()));
    requests = new ReplicaRequests(context, all, archive);
  }

  CatchUpBudget getCatchUpBudget() {
    return catchUpBudget;
  }

  RepairService getRepair() {
    return repair;
  }

  SpaceService getSpace() {
    return space;
  }

  LeaderSampler getSampler() {
    return sampler;
  }

  FanOut getFanOut() {
    return fanOut;
  }

  ReplicaRequests getRequests() {
    return requests;
  }

  boolean isComplete() {
    return all.stream().allMatch(ReplicaService::isComplete);
  }

  void onEntryApplied(Entry entry) {
    if (entry.header().type().hasBatches()) {
      catchUpBudget.recordAppend(entry.getSize(), context.eventLoop().getNanoTime());
      if (context.config().limitReaders()) {
        readerEgress.recordAppliedEntry(entry.getSize(),
            context.eventLoop().getTimeMillis() - entry.header().timeMillis());
      }
      if (fanOut.hasSubscriptions()) {
        fanOut.addRecords(recordSource.retainChunk(entry), entry.getSize());
      }
    }
    for (EntryListener listener : entryListeners) {
      listener.onEntryApplied(entry.header());
    }
  }

  /** Called after each turn. Unless {@code isExact}, the replica's use of the disk may be updated in a later one. */
  void onDrained(boolean isExact) {
    fanOut.publishRecords();
    space.updateUsage(isExact);
    status.answerWaiters();
  }

  void onActivity() {
    all.forEach(ReplicaService::onActivity);
    fanOut.onActivity();
  }

  /** Returns the earliest deadline of any service. */
  OptionalLong getDeadlineNanos() {
    OptionalLong earliest = fanOut.getDeadlineNanos();
    for (ReplicaService service : all) {
      earliest = Deadlines.findEarliest(earliest, service.getDeadlineNanos());
    }
    return earliest;
  }

  void runDueServices() {
    for (ReplicaService service : all) {
      if (isDue(service.getDeadlineNanos())) {
        service.onDeadline();
      }
    }
    if (isDue(fanOut.getDeadlineNanos())) {
      fanOut.onDeadline();
    }
  }

  void onScrubTurn(Runnable requestNextTurn) {
    all.forEach(service -> service.onScrubTurn(requestNextTurn));
  }

  void close() {
    fanOut.close();
    all.forEach(ReplicaService::close);
    requests.close();
  }

  /** Reads the clock after {@code deadline} was computed, because that may be the current time. */
  private boolean isDue(OptionalLong deadline) {
    return deadline.isPresent() && Deadlines.isDue(deadline, context.eventLoop().getNanoTime());
  }
}
