package io.tidemark.server.archive;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchivedBlob;
import io.tidemark.archive.EntryObjectBuilder;
import io.tidemark.archive.Futures;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Uploads what a leader asks of this replica. It keeps no state between requests, and deletes nothing. */
final class ArchiveUploader {
  private final ArchiveAccess archive;
  private final ReplicaAccess replica;

  /** The uploads that hold a part of the node's memory. A stopped replica runs no callback that would end them. */
  private final Map<Long, CompletableFuture<?>> activeUploads = new TreeMap<>();
  private long uploadCount;

  ArchiveUploader(ArchiveAccess archive) {
    this.archive = archive;
    replica = archive.replica();
  }

  void uploadEntries(ArchiveMessage.UploadEntries request, Responder responder) {
    runUpload(request.term(), request.epoch(), responder, store -> new EntryUpload(request, store).uploadObjects());
  }

  void uploadBlob(ArchiveMessage.UploadBlob request, Responder responder) {
    runUpload(request.term(), request.epoch(), responder, store -> {
      OptionalLong pageIndex = BlobNames.parsePageIndex(request.name());
      return (pageIndex.isPresent()
          ? uploadDecisionPage(request.name(), pageIndex.getAsLong(), store)
          : uploadSnapshot(request, store)).thenApply(_ -> Response.DONE);
    });
  }

  void close() {
    List.copyOf(activeUploads.values()).forEach(upload -> upload.cancel(false));
  }

  /** The barrier makes the leader's entries visible here. */
  private void runUpload(long term, long epoch, Responder responder,
      Function<ObjectStore, CompletableFuture<Response>> upload) {
    replica.getRaft().addReadBarrier(passed -> {
      if (!passed || !isCurrent(term, epoch)) {
        responder.respond(replica.context().replica().createUnavailableFailure());
        return;
      }
      CompletableFuture<Void> ended = new CompletableFuture<>();
      long uploadId = uploadCount++;
      activeUploads.put(uploadId, ended);
      Consumer<Response> finish = response -> {
        activeUploads.remove(uploadId);
        ended.complete(null);
        responder.respond(response);
      };
      String uri = replica.getState().getSettings().archiveUri();
      archive.resources().getUploadMemory(uri).runTask(EntryObjectBuilder.OBJECT_BYTES, () -> {
        replica.context().guardedExecutor().execute(() -> {
          if (isCurrent(term, epoch)) {
            archive.runOnTree(tree -> upload.apply(tree.store()), finish, finish::accept);
          } else {
            finish.accept(replica.context().replica().createUnavailableFailure());
          }
        });
        return ended;
      });
    });
  }

  private boolean isCurrent(long term, long epoch) {
    return replica.getRaft().getTerm() == term
        && archive.findState().filter(state -> state.epoch() == epoch).isPresent();
  }

  /** Runs {@code step} on the replica's event loop until it completes with false, or the request is outdated. */
  private CompletableFuture<Void> repeatOnLoop(long term, long epoch, Supplier<CompletableFuture<Boolean>> step) {
    return Futures.repeatWhile(() -> CompletableFuture.supplyAsync(() -> isCurrent(term, epoch)
        ? step.get()
        : CompletableFuture.<Boolean>failedFuture(new IllegalStateException("the leader or archive-uri has changed")),
        replica.context().guardedExecutor()).thenCompose(result -> result));
  }

  private CompletableFuture<Void> uploadDecisionPage(String name, long pageIndex, ObjectStore store) {
    ArchiveKeys keys = archive.getKeys();
    return readBlobPart(name, 0).thenCompose(content -> {
      String hash = DecisionLog.decodePage(pageIndex, content).getLast().hash();
      return new ArchivedBlob(store, keys.formatDecisionKey(pageIndex, hash)).putPart(0, content);
    });
  }

  private CompletableFuture<Void> uploadSnapshot(ArchiveMessage.UploadBlob request, ObjectStore store) {
    SnapshotInfo snapshot = replica.getState().getSnapshots()
        .findSnapshot(BlobNames.parseSnapshotId(request.name()).orElse(0))
        .orElseThrow(() -> new IllegalStateException("blob " + request.name() + " was removed"));
    ArchivedBlob blob = new ArchivedBlob(store, archive.getKeys().formatSnapshotKey(snapshot));
    AtomicLong position = new AtomicLong();
    return repeatOnLoop(request.term(), request.epoch(),
        () -> readBlobPart(request.name(), position.get()).thenCompose(part -> blob
            .putPart(position.getAndAdd(part.length), part).thenApply(_ -> part.length == ArchivedBlob.PART_BYTES)));
  }

  private CompletableFuture<byte[]> readBlobPart(String name, long position) {
    CompletableFuture<Optional<byte[]>> part = new CompletableFuture<>();
    replica.getBlobStore().readBlob(name, position, ArchivedBlob.PART_BYTES,
        content -> part.complete(content.map(ByteBufUtil::getBytes)));
    return part.thenApply(content -> content.orElseThrow(() -> createUnreadable("blob " + name)));
  }

  private static IllegalStateException createUnreadable(String subject) {
    return new IllegalStateException(subject + " is not readable on this replica");
  }

  /** One {@link ArchiveMessage.UploadEntries}. It holds one object in memory at a time. */
  private final class EntryUpload {
    private final ArchiveMessage.UploadEntries request;
    private final ObjectStore store;
    private final ArchiveKeys keys = archive.getKeys();
    private final long attemptId = archive.random().nextLong();
    private final List<ArchiveRef> objects = new ArrayList<>();
    private long nextIndex;

    EntryUpload(ArchiveMessage.UploadEntries request, ObjectStore store) {
      this.request = request;
      this.store = store;
      nextIndex = request.firstIndex();
    }

    CompletableFuture<Response> uploadObjects() {
      return repeatOnLoop(request.term(), request.epoch(), this::uploadObject)
          .thenApply(_ -> new ArchiveMessage.Uploaded(objects));
    }

    private CompletableFuture<Boolean> uploadObject() {
      return readCheckpoint().thenCompose(checkpoint -> {
        var builder = new EntryObjectBuilder(request.checkpointIndex(), checkpoint);
        return repeatOnLoop(request.term(), request.epoch(), () -> readBlock(builder))
            .thenCompose(
                _ -> builder.putObject(store, keys.formatEntryKey(nextIndex - 1, request.term(), 1, attemptId)));
      }).thenApply(object -> objects.add(object) && nextIndex <= request.lastIndex());
    }

    private CompletableFuture<Optional<RaftSnapshot>> readCheckpoint() {
      if (nextIndex != request.checkpointIndex() + 1 || omitsCheckpoint()) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
      CompletableFuture<Optional<RaftSnapshot>> checkpoint = new CompletableFuture<>();
      replica.context().store().readCheckpoint(request.checkpointIndex(), checkpoint::complete);
      return checkpoint.thenApply(
          found -> Optional.of(found.orElseThrow(() -> createUnreadable("checkpoint " + request.checkpointIndex()))));
    }

    /** A full disk removes some checkpoints. A restore then replays from an earlier one in the archive. */
    private boolean omitsCheckpoint() {
      SegmentTable segments = replica.getRaft().getSegments();
      return replica.getState().getFormatVersion() >= FormatVersion.V4
          && !archive.findState().orElseThrow().roots().isEmpty()
          && segments.getFirstStart().getIndex() < request.checkpointIndex()
          && segments.getLastStart().getIndex() > request.checkpointIndex()
          && segments.getStarts().stream().noneMatch(start -> start.getIndex() == request.checkpointIndex());
    }

    private CompletableFuture<Boolean> readBlock(EntryObjectBuilder builder) {
      CompletableFuture<Boolean> hasMore = new CompletableFuture<>();
      ReadTarget target = new ReadTarget(ReadTarget.Key.INDEX, nextIndex);
      boolean isCached = replica.getRaft().isCached(target);
      long startNanos = replica.getNanoTime();
      replica.getRaft().readVisibleEntries(target, EntryObjectBuilder.BLOCK_BYTES, entries -> {
        List<Entry> requested = entries.stream().takeWhile(entry -> entry.getIndex() <= request.lastIndex()).toList();
        if (requested.isEmpty()) {
          hasMore.completeExceptionally(createUnreadable("entry " + nextIndex));
        } else {
          builder.addBlock(requested);
          nextIndex += requested.size();
          long nowNanos = replica.getNanoTime();
          long delayNanos = isCached ? 0
              : replica.context().catchUpBudget().chargeRead(Entry.sumSizes(entries), nowNanos - startNanos, nowNanos);
          replica.scheduleTask(delayNanos,
              () -> hasMore.complete(!builder.isFull() && nextIndex <= request.lastIndex()));
        }
      });
      return hasMore;
    }
  }
}
