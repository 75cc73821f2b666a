package io.tidemark.server.archive;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.protocol.ArchiveUris;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.EntryListener;
import io.tidemark.server.service.ReplicaAccess;

import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The archive's work on one running replica. A log without {@code archive-uri} gives it none. */
public final class ArchiveService implements EntryListener {
  private final ArchiveAccess archive;
  private final ReplicaAccess replica;
  private final ArchiveUploader uploader;
  private final InstanceCloser closer;
  private final Predicate<String> isBlobVerified;
  private @Nullable ArchiveCoordinator coordinator;
  private long publishedStoreId;

  /** {@code isBlobVerified} tells whether this replica's copy of a blob is known to be of the current history. */
  public ArchiveService(ArchiveAccess archive, Predicate<String> isBlobVerified) {
    this.archive = archive;
    this.isBlobVerified = isBlobVerified;
    replica = archive.replica();
    uploader = new ArchiveUploader(archive);
    closer = new InstanceCloser(archive);
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    switch (request) {
      case ArchiveMessage.DescribeHost _ ->
          responder.respond(new ArchiveMessage.HostDescribed(archive.resources().getHostId()));
      case ArchiveMessage.UploadEntries upload -> uploader.uploadEntries(upload, responder);
      case ArchiveMessage.UploadBlob upload when isBlobVerified.test(upload.name()) ->
          uploader.uploadBlob(upload, responder);
      case ArchiveMessage.UploadBlob upload -> responder
          .respond(replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE, "it has no verified blob " + upload.name()));
      case ArchiveMessage.ReadStoreMarkers read -> StoreProbe.readMarkers(archive, read, responder::respond);
      case LogRequest.Control control when control.command() instanceof PolicyCommand.UpdateSettings update -> {
        return refuseUnlistedUri(update, responder);
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  public void onActivity() {
    closer.checkState();
    publishStoreId(archive.findState().filter(state -> !state.roots().isEmpty()).map(ArchiveState::storeId).orElse(0L));
    if (coordinator != null && !coordinator.isCurrent()) {
      coordinator.close();
      coordinator = null;
    }
    Leader leader = replica.findReadyLeader();
    if (coordinator == null && leader != null && archive.findState().filter(state -> !state.closed()).isPresent()) {
      coordinator = new ArchiveCoordinator(archive, leader, isBlobVerified);
    }
  }

  @Override
  public void onEntryApplied(EntryHeader header) {
    closer.checkState();
    if (coordinator != null) {
      coordinator.onEntryApplied(header);
      if (header.startsSegment()) {
        replica.scheduleTask(0, this::onDeadline);
      }
    }
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return coordinator != null && coordinator.isCurrent() ? coordinator.getDeadlineNanos() : OptionalLong.empty();
  }

  @Override
  public void onDeadline() {
    if (coordinator != null) {
      coordinator.continueUploads();
    }
  }

  @Override
  public void close() {
    uploader.close();
    if (coordinator != null) {
      coordinator.close();
    }
    publishStoreId(0);
  }

  private void publishStoreId(long storeId) {
    if (storeId != publishedStoreId) {
      publishedStoreId = storeId;
      archive.resources().setStoreId(replica.getLogId(), replica.getState().getSettings().archiveUri(), storeId);
    }
  }

  private boolean refuseUnlistedUri(PolicyCommand.UpdateSettings update, Responder responder) {
    try {
      update.changes().forEach((key, value) -> {
        // This also keeps a URI with credentials out of the log.
        if (key.strip().equalsIgnoreCase("archive-uri") && !value.isBlank()) {
          replica.context().config().archive().checkNewUri(ArchiveUris.normalizeUri(value));
        }
      });
      return false;
    } catch (IllegalArgumentException e) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, Objects.requireNonNull(e.getMessage())));
      return true;
    }
  }
}
