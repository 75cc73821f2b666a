package io.tidemark.server.repair;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.runtime.ScrubScheduler;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scrubs a replica's segments, and replaces damaged entries and state checkpoints with a peer's identical copy. */
public final class RepairService implements ReplicaService {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairService.class);
  private static final int FETCH_BYTES = 4 << 20;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);
  private static final long MIN_SCRUB_PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

  private final ReplicaContext context;
  private final RaftReplica raft;
  private final Consumer<String> restartReplica;
  private final Set<LogRequest> pendingFetches = new LinkedHashSet<>();

  private boolean closed;
  private boolean repairing;
  private int failedFetchCount;
  private boolean scrubbing;
  /** Set by a repair, after which the rest of the pass does not wait for turns. */
  private boolean scrubRequested;
  private long nextScrubIndex;
  private long nextScrubNanos;

  public RepairService(ReplicaContext context, Consumer<String> restartReplica) {
    this.context = context;
    this.restartReplica = restartReplica;
    raft = context.replica().getRaft();

    nextScrubNanos = context.eventLoop().getNanoTime();
  }

  public void addDamagedEntry(long index) {
    context.requestDeadlineCheck();
    if (index > raft.getCommittedPrefix().index()) {
      // A peer may hold a different entry at this index. Recovery cuts the log here instead.
      restartReplica.accept("uncommitted entry " + index + " is damaged");
    } else if (pendingFetches.stream()
        .noneMatch(fetch -> fetch instanceof ReplicaRequest.FetchEntries entries && entries.fromIndex() == index)) {
      pendingFetches
          .add(new ReplicaRequest.FetchEntries(context.descriptor().logId(), index, raft.getCommittedPrefix()));
      LOGGER.error("log {}: entry {} is damaged; fetching it from a peer", context.descriptor().name(), index);
    }
  }

  public void addDamagedCheckpoint(long index) {
    context.requestDeadlineCheck();
    if (pendingFetches.add(new ReplicaRequest.FetchRaftSnapshot(context.descriptor().logId(), index))) {
      LOGGER.error("log {}: state checkpoint {} is damaged; fetching it from a peer", context.descriptor().name(),
          index);
    }
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    switch (request) {
      case ReplicaRequest.FetchEntries fetch -> raft.readCommittedEntries(
          new ReadTarget(ReadTarget.Key.INDEX,
              Math.max(fetch.fromIndex(), raft.getSegments().getFirstStart().getIndex() + 1)),
          fetch.committed(), FETCH_BYTES,
          entries -> respondWith(entries.stream().map(Entry::retainFrame).toList(), responder));
      case ReplicaRequest.FetchRaftSnapshot fetch ->
          context.store().readCheckpoint(fetch.index(), checkpoint -> respondWith(
              checkpoint.map(found -> CheckpointFetch.slicePart(found, fetch)).orElse(List.of()), responder));
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  public void onDeadline() {
    startRepair();
    if (scrubRequested) {
      continueScrub(() -> {});
    }
  }

  @Override
  public void onScrubTurn(Runnable requestNextTurn) {
    if (!raft.canServeReads()) {
      requestNextTurn.run();
    }
    if (!scrubRequested && context.eventLoop().getNanoTime() - nextScrubNanos >= 0) {
      continueScrub(requestNextTurn);
    }
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    boolean hasWork = (!pendingFetches.isEmpty() && !repairing) || (scrubRequested && !scrubbing);
    return hasWork ? OptionalLong.of(context.eventLoop().getNanoTime()) : OptionalLong.empty();
  }

  @Override
  public void close() {
    closed = true;
  }

  private void respondWith(List<ByteBuf> payload, Responder responder) {
    responder.respond(payload.isEmpty() ? context.replica().createUnavailableFailure() : Response.DONE, payload);
  }

  private void startRepair() {
    pendingFetches.removeIf(this::isObsolete);
    List<NodeInfo> peers = repairing || pendingFetches.isEmpty() ? List.of() : context.listPeers();
    if (peers.isEmpty()) {
      return;
    }
    repairing = true;
    LogRequest fetch = pendingFetches.iterator().next();
    LogPosition committed = raft.getCommittedPrefix();
    NodeInfo peer = peers.get(Math.floorMod(failedFetchCount, peers.size()));
    BiConsumer<Response, ByteBuf> onResponse = (response, payload) -> {
      if (closed) {
        return;
      }
      context.requestDeadlineCheck();
      try {
        if (response instanceof Response.Done && !isObsolete(fetch) && writeRepair(fetch, committed, payload)) {
          return;
        }
      } catch (MalformedDataException e) {
        LOGGER.warn("log {}: node {} sent a damaged repair: {}", context.descriptor().name(), peer.nodeId(),
            e.toString());
      }
      onFetchFailed(fetch, peers.size());
    };
    if (fetch instanceof ReplicaRequest.FetchRaftSnapshot checkpoint) {
      new CheckpointFetch(context, peer, checkpoint.index(), FETCH_TIMEOUT, onResponse).fetchNextPart();
    } else if (fetch instanceof ReplicaRequest.FetchEntries(long logId, long fromIndex, LogPosition _)) {
      // The peer compares the histories at this position, and may not know the term of an older one.
      context.client().callNode(peer, new ReplicaRequest.FetchEntries(logId, fromIndex, committed), List.of(),
          FETCH_TIMEOUT, onResponse::accept);
    }
  }

  /** Returns false if the payload is of no use. The peer has verified its entries up to {@code committed}. */
  private boolean writeRepair(LogRequest fetch, LogPosition committed, ByteBuf payload) {
    Runnable onDone = () -> {
      LOGGER.info("log {}: repaired {}", context.descriptor().name(), fetch);
      repairing = false;
      pendingFetches.remove(fetch);
      startRepair();
    };
    if (fetch instanceof ReplicaRequest.FetchEntries(long _, long fromIndex, LogPosition _)) {
      long maxIndex = Math.min(committed.index(), getLastSealedIndex());
      List<Entry> entries = Entry.readAll(payload).stream().filter(entry -> entry.getIndex() <= maxIndex).toList();
      // An entry that the peer has deleted is below the floor. Unless it has yet to be applied here, it matters only
      // because it hides the later ones, whose segment may be missing altogether.
      boolean skipsEntry = !entries.isEmpty() && entries.getFirst().getIndex() > fromIndex;
      if (entries.isEmpty()
          || skipsEntry && entries.getFirst().getIndex() - 1 > raft.getWatermarks().getVisible().getIndex()) {
        return false;
      }
      context.store().repairEntries(entries, onDone);
      // Damage often extends further.
      nextScrubIndex = skipsEntry ? entries.getFirst().getIndex() : Math.min(nextScrubIndex, fromIndex);
      scrubRequested = true;
    } else {
      RaftSnapshot checkpoint = RaftSnapshot.CODEC.decode(payload);
      // A history that a restore has discarded can have a checkpoint at the same index, but has another term there.
      if (raft.getSegments().getStarts().stream()
          .noneMatch(start -> start.position().equals(checkpoint.tail().position()))) {
        return false;
      }
      context.store().repairCheckpoint(checkpoint, onDone);
    }
    return true;
  }

  private void onFetchFailed(LogRequest fetch, int peerCount) {
    repairing = false;
    if (++failedFetchCount % peerCount != 0 || !pendingFetches.remove(fetch)) {
      return;
    }
    pendingFetches.add(fetch);
    if (fetch instanceof ReplicaRequest.FetchEntries(long _, long index, LogPosition _)
        && blocksReplay(index) && raft.getLeaderId() != 0) {
      // The peers may have deleted the entry. Without it this replica cannot advance; with a cut log it is sent a
      // state checkpoint.
      restartReplica.accept("entry " + index + " is damaged and no peer supplies it");
    }
  }

  /** A read scans its segment from an earlier point, so an entry that is already applied can hide the next one. */
  private boolean blocksReplay(long index) {
    return index > raft.getSegments().getLastStart().getIndex()
        && raft.getWatermarks().getVisible().getIndex() < getLastSealedIndex();
  }

  private boolean isObsolete(LogRequest fetch) {
    long startIndex = raft.getSegments().getFirstStart().getIndex();
    return (fetch instanceof ReplicaRequest.FetchEntries entries && entries.fromIndex() <= startIndex)
        || (fetch instanceof ReplicaRequest.FetchRaftSnapshot checkpoint && checkpoint.index() < startIndex);
  }

  private void continueScrub(Runnable requestNextTurn) {
    long stepBytes = Math.min(context.config().scrubBytesPerSecond() / ScrubScheduler.TURNS_PER_SECOND,
        Integer.MAX_VALUE);
    long fromIndex = Math.max(nextScrubIndex, raft.getSegments().getFirstStart().getIndex() + 1);
    long maxIndex = getLastSealedIndex();
    if (scrubbing) {
      return;
    }
    if (stepBytes == 0 || fromIndex > maxIndex) {
      nextScrubIndex = 0;
      scrubRequested = false;
      return;
    }
    scrubbing = true;
    context.store().scrub(fromIndex, maxIndex, (int) stepBytes, nextIndex -> {
      scrubbing = false;
      nextScrubIndex = nextIndex;
      if (nextIndex > maxIndex) {
        nextScrubIndex = 0;
        nextScrubNanos = context.eventLoop().getNanoTime() + MIN_SCRUB_PAUSE_NANOS;
        scrubRequested = false;
      } else {
        requestNextTurn.run();
      }
      if (scrubRequested) {
        context.requestDeadlineCheck();
      }
    });
  }

  /** Returns the last entry that is on this disk and can never be replaced. */
  private long getLastSealedIndex() {
    return Math.min(raft.getCommittedPrefix().index(), raft.getWatermarks().getDurable().getIndex());
  }
}
