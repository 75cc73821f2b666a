package io.tidemark.server.archive;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.Futures;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.Retirement;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.ArchiveEndMark;
import io.tidemark.server.service.ReplicaAccess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks an instance as ended when its log's {@code archive-uri} is removed or changed, so that no restore takes it for
 * the whole log. The change does not wait for the store. The log's state keeps the mark until the leader has stored it,
 * and that of the metadata log does after a deletion. Every replica tries, since the leader may lack the store.
 */
final class InstanceCloser {
  private static final Logger LOGGER = LoggerFactory.getLogger(InstanceCloser.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ArchiveAccess archive;
  private final ReplicaAccess replica;
  /** The marks of the state that this replica has queued. */
  private final Set<ArchiveEndMark> knownMarks = new HashSet<>();
  /** The first one is being stored, or waits for its retry. */
  private final Deque<ArchiveEndMark> queuedMarks = new ArrayDeque<>();
  private final SequencedSet<ArchiveEndMark> storedMarks = new LinkedHashSet<>();
  /** The next mark of a log whose format cannot record it. */
  private Optional<ArchiveEndMark> unrecordedMark = Optional.empty();
  private boolean removing;
  private boolean failureLogged;

  InstanceCloser(ArchiveAccess archive) {
    this.archive = archive;
    replica = archive.replica();
  }

  /** Must be called before the first entry is applied, and after each. */
  void checkState() {
    SequencedSet<ArchiveEndMark> marks = archive.getView().getEndMarks();
    // Marks are added only at the end, so the size and the last one show any change.
    if (marks.size() != knownMarks.size() || !marks.isEmpty() && !knownMarks.contains(marks.getLast())) {
      knownMarks.retainAll(marks);
      storedMarks.retainAll(marks);
      marks.stream().filter(knownMarks::add).forEach(this::queueMark);
    }
    removeStoredMark();
    if (replica.getState().getFormatVersion() < FormatVersion.V4) {
      unrecordedMark.filter(mark -> !mark.uri().equals(replica.getState().getSettings().archiveUri()))
          .ifPresent(this::queueMark);
      unrecordedMark = archive.getView().findEndMark();
    }
  }

  private void queueMark(ArchiveEndMark mark) {
    queuedMarks.add(mark);
    if (queuedMarks.size() == 1) {
      storeFirstMark();
    }
  }

  private void storeFirstMark() {
    ArchiveEndMark mark = queuedMarks.element();
    archive.runOnStore(mark.uri(), mark.storeId(), store -> putMark(store, mark), _ -> {
      if (knownMarks.contains(queuedMarks.remove())) {
        storedMarks.add(mark);
      }
      if (!queuedMarks.isEmpty()) {
        storeFirstMark();
      }
      checkState();
    }, failure -> {
      if (!failureLogged) {
        failureLogged = true;
        LOGGER.warn("log {}: its former archive is not marked as ended yet, so 'cluster restore' would restore it: {}",
            mark.logName(), failure.message());
      }
      // A store that never returns must not delay the marks of another by one retry for each of its own.
      List<ArchiveEndMark> deferred = queuedMarks.stream().filter(other -> other.uri().equals(mark.uri())).toList();
      queuedMarks.removeIf(other -> other.uri().equals(mark.uri()));
      queuedMarks.addAll(deferred.subList(1, deferred.size()));
      queuedMarks.add(mark);
      replica.scheduleTask(RETRY_DELAY_NANOS, this::storeFirstMark);
    });
  }

  /** After a power loss the newest manifest has an earlier generation. If this is a copy, it is the original's. */
  private CompletableFuture<Void> putMark(ObjectStore store, ArchiveEndMark mark) {
    var keys = ArchiveKeys.create(mark.logName(), replica.context().config().clusterId(), mark.logId(), mark.epoch());
    long hostId = mark.hostId() != 0 ? mark.hostId() : archive.resources().getHostId();
    return store.putObject(keys.formatEndKey(mark.generationId()), List.of(new byte[1]))
        .thenCompose(_ -> Manifest.readNewest(store, keys))
        .thenCompose(newest -> Futures.runInSequence(newest.filter(found -> found.isOfHost(hostId)).stream().toList(),
            own -> store.putObject(own.getEndKey(), List.of(new byte[1])))
            .thenCompose(_ -> requireCurrentStore(store, keys, newest, mark)));
  }

  /** The store that replaces an older copy needs the mark too. */
  private static CompletableFuture<Void> requireCurrentStore(ObjectStore store, ArchiveKeys keys,
      Optional<Manifest> newest, ArchiveEndMark mark) {
    if (newest.map(manifest -> manifest.getRange().lastIndex()).orElse(0L) >= mark.lastIndex()) {
      return CompletableFuture.completedFuture(null);
    }
    return Retirement.isRetired(store, keys).thenAccept(isRetired -> {
      if (!isRetired) {
        throw new ArchiveException(ArchiveException.Kind.UNAVAILABLE, store.getUri(), keys.getManifestDirectory(),
            "it lacks entry " + mark.lastIndex() + ", so the store may be an older copy of the archive");
      }
    });
  }

  private void removeStoredMark() {
    if (!removing && !storedMarks.isEmpty() && replica.findReadyLeader() != null) {
      removing = true;
      replica.scheduleTask(0, () -> {
        if (storedMarks.isEmpty()) {
          removing = false;
          return;
        }
        replica.proposeCommand(new LeaderCommand.RemoveEndMark(storedMarks.getFirst()),
            response -> replica.scheduleTask(response instanceof Failure ? RETRY_DELAY_NANOS : 0, () -> {
              removing = false;
              checkState();
            }));
      });
    }
  }
}
