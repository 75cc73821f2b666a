package io.tidemark.server.archive;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveTree;
import io.tidemark.archive.ArchivedBlob;
import io.tidemark.archive.IdentifiedStore;
import io.tidemark.archive.RestorePoint;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.consensus.RecoveryTerms;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.core.retention.ArchiveView;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.runtime.ArchiveResources;
import io.tidemark.server.service.ReplicaAccess;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/** A replica's view of its log's archive. Used on the replica's event loop. */
public record ArchiveAccess(ReplicaAccess replica, ArchiveResources resources, RandomGenerator random,
    UploadFailures uploadFailures) {
  /** Returns whether a read of {@code offset} needs the archive. */
  public boolean isArchiveOnly(long offset) {
    return findState().isPresent() && offset < replica.getState().getLocalFloor().offset();
  }

  /** Calls back with entries from the one that holds {@code offset}. Only that one may exceed {@code maxBytes}. */
  public void readEntries(long offset, int maxBytes, Consumer<List<Entry>> onRead, Consumer<Failure> onFailure) {
    runOnTree(tree -> tree.readFromOffset(offset), entries -> {
      long startPosition = entries.isEmpty() ? 0 : entries.getFirst().header().bytePosition();
      onRead.accept(entries.stream().takeWhile(entry -> entry.header().bytePosition() == startPosition
          || entry.header().getTailAfter().bytePosition() - startPosition <= maxBytes).toList());
    }, onFailure);
  }

  /** Calls back with the result of {@link ArchiveTree#readFromPosition}. */
  public void readEntriesAtPosition(long position, long minOffset, Consumer<List<Entry>> onRead,
      Consumer<Failure> onFailure) {
    runOnTree(tree -> tree.readFromPosition(position, minOffset), onRead, onFailure);
  }

  /** Returns whether the log was restored from an archive. */
  public boolean isRestored() {
    return !replica.context().descriptor().initialSettings().archiveOrigin().isEmpty();
  }

  /**
   * Answers as a peer answers {@link SnapshotRequest.ReadBlobChunk}, from the instance that the log was restored from.
   */
  public void readOriginalBlob(String name, Optional<String> hash, long position, BiConsumer<Response, byte[]> onRead) {
    LogDescriptor descriptor = replica.context().descriptor();
    Optional<SnapshotInfo> snapshot =
        replica.getState().getSnapshots().findSnapshot(BlobNames.parseSnapshotId(name).orElse(0));
    runOnStore(descriptor.initialSettings().archiveUri(),
        store -> RestorePoint.resolveKey(store, descriptor).thenCompose(pointKey -> {
          ArchiveKeys keys = RestorePoint.parseSource(pointKey).orElseThrow();
          long pageIndex = BlobNames.parsePageIndex(name).orElse(0);
          return snapshot.map(keys::formatSnapshotKey)
              .or(() -> hash.map(known -> keys.formatDecisionKey(pageIndex, known)))
              .map(key -> CompletableFuture.completedFuture(new ArchivedBlob(store, key)))
              .orElseGet(() -> ArchivedBlob.findDecisionPage(store, keys, pageIndex));
        }).thenCompose(blob -> blob.readBytes(position, Limits.MAX_SNAPSHOT_CHUNK_BYTES)),
        chunk -> onRead.accept(Response.DONE, chunk), failure -> onRead.accept(failure, new byte[0]));
  }

  /** Answers {@link Query.CheckArchiveClosed}. */
  public Response checkClosed() {
    return findState().filter(state -> replica.getState().isDeleted() && !state.closed())
        .<Response>map(state -> replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE,
            "its deletion has begun, and waits for the last upload to its archive; to give that "
                + "up, run 'log update' with --set archive-uri="
                + (state.problem().isEmpty() ? "" : ". Uploads fail: " + state.problem()))
            .toArchiveWait())
        .orElseGet(() -> getView().getEndMarks().isEmpty() ? Response.DONE
            : new ArchiveMessage.ArchiveClosed(
                getView().getEndMarks().stream().map(mark -> mark.withHostId(resources.getHostId())).toList()));
  }

  /** Returns a test of whether a term is known to be of this log's present history. */
  LongPredicate createOwnTermCheck() {
    long term = replica.getRaft().getTerm();
    // The terms of an only voter do not show a restore.
    boolean hasHistoryRanges = replica.getRaft().getMembership().voters().size() > 1;
    return other -> other == term || hasHistoryRanges && other < term && !RecoveryTerms.isOfLaterHistory(term, other);
  }

  ArchiveView getView() {
    return new ArchiveView(replica.getState());
  }

  Optional<ArchiveState> findState() {
    return replica.getState().findArchive();
  }

  ArchiveKeys getKeys() {
    return ArchiveKeys.create(replica.context().descriptor().name(), replica.context().config().clusterId(),
        replica.getLogId(), findState().orElseThrow().epoch());
  }

  /** Starts an operation on the applied archive. One callback runs in a later task, unless the replica has stopped. */
  <T> void runOnTree(Function<ArchiveTree, CompletableFuture<T>> operation, Consumer<T> onSuccess,
      Consumer<Failure> onFailure) {
    List<ArchiveRef> roots = findState().orElseThrow().roots();
    long floorOffset = getView().getReadableOffset();
    runOnStore(replica.getState().getSettings().archiveUri(),
        store -> operation.apply(new ArchiveTree(store, resources.getCache(), roots)), onSuccess,
        failure -> confirmDamage(failure, floorOffset, onFailure));
  }

  /** The leader deletes the objects below a cut, so one is lost only if {@code floorOffset} is still the floor. */
  private void confirmDamage(Failure failure, long floorOffset, Consumer<Failure> onFailure) {
    if (failure.code() != ErrorCode.CORRUPT_DATA) {
      onFailure.accept(failure);
      return;
    }
    replica.getRaft().addReadBarrier(hasPassed -> replica.scheduleTask(0,
        () -> onFailure.accept(hasPassed && getView().getReadableOffset() == floorOffset
            ? failure
            : Failure.of(ErrorCode.REPLICA_UNAVAILABLE, failure.message() + "; a later cut may have deleted it"))));
  }

  /** Like {@link #runOnTree}, for any store. */
  <T> void runOnStore(String uri, Function<ObjectStore, CompletableFuture<T>> operation, Consumer<T> onSuccess,
      Consumer<Failure> onFailure) {
    long storeId = findState().filter(_ -> uri.equals(replica.getState().getSettings().archiveUri()))
        .map(ArchiveState::storeId).orElse(0L);
    runOnStore(uri, storeId, operation, onSuccess, onFailure);
  }

  /** Unless {@code storeId} is 0, the operation gets an {@link IdentifiedStore}. */
  <T> void runOnStore(String uri, long storeId, Function<ObjectStore, CompletableFuture<T>> operation,
      Consumer<T> onSuccess, Consumer<Failure> onFailure) {
    CompletableFuture.completedFuture(uri).thenApply(resources::openStore)
        .thenCompose(store -> operation.apply(storeId == 0 ? store : new IdentifiedStore(store, storeId)))
        .whenComplete((result, error) -> replica.context().guardedExecutor().execute(
            error == null ? () -> onSuccess.accept(result) : () -> onFailure.accept(translateFailure(error))));
  }

  /** Every replica reads the same objects, so a reader gains nothing by asking another for a damaged one. */
  private Failure translateFailure(Throwable error) {
    Throwable cause = ArchiveException.unwrapCause(error);
    String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    return cause instanceof ArchiveException failure && failure.getKind() != ArchiveException.Kind.UNAVAILABLE
        ? replica.createFailure(ErrorCode.CORRUPT_DATA, message).toConclusive()
        : replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE, "waiting for the archive: " + message).toArchiveWait();
  }
}
