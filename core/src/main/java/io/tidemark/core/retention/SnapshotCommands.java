package io.tidemark.core.retention;

import static io.tidemark.core.retention.RefusedException.validateInput;
import static io.tidemark.core.retention.RefusedException.validateText;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Applies the commands that change snapshots. A snapshot's id is the index of the entry that introduced it. */
record SnapshotCommands(RetentionData data, EntryHeader entry, String actor) {
  static final int MAX_UPLOAD_COUNT = 16;
  static final int MAX_KIND_COUNT = 128;

  private static final int MAX_ABORTED_UPLOAD_COUNT = 4 * MAX_UPLOAD_COUNT;
  /** Every state checkpoint holds all manifests. */
  private static final int MAX_MANIFESTS_LENGTH = 8 << 20;
  /** What a manifest counts besides its URI. */
  private static final int MANIFEST_OVERHEAD_LENGTH = 512;
  private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

  /** Makes the checks that no budget affects, changes nothing, and returns the snapshot's kind. */
  String validateUpload(SnapshotCommand.BeginSnapshot command) {
    String kind = validateManifest(data.resolveOffset(command.offset()), command.kind(), command.sizeBytes());
    if (data.snapshots.listUploads().size() >= MAX_UPLOAD_COUNT) {
      throw new RefusedException(ErrorCode.LIMIT_EXCEEDED, "log '" + data.getLogName() + "' has the maximum of "
          + MAX_UPLOAD_COUNT + " open snapshot uploads; " + Limits.UPLOAD_LIMIT_ADVICE);
    }
    return kind;
  }

  Response beginSnapshot(SnapshotCommand.BeginSnapshot command) {
    String kind = validateUpload(command);
    long availableBytes = computeAvailableBytes(data, kind, data.snapshots.getUploadBytes());
    if (command.sizeBytes() > availableBytes) {
      throw new RefusedException(createUploadTooLarge(data, command.sizeBytes(), availableBytes, false));
    }
    data.snapshots.addUpload(
        new SnapshotCatalog.Upload(entry.index(), entry.term(), kind, data.resolveOffset(command.offset()),
            command.sizeBytes(), actor, command.unrestricted() && data.formatVersion >= FormatVersion.V4));
    data.removeObsoleteSnapshots();
    return new SnapshotResponse.UploadOpened(entry.index());
  }

  Response abortUpload(long snapshotId) {
    if (data.formatVersion >= FormatVersion.V2 && data.snapshots.findUpload(snapshotId).isPresent()) {
      data.abortedUploadIds.add(snapshotId);
      if (data.abortedUploadIds.size() > MAX_ABORTED_UPLOAD_COUNT) {
        data.abortedUploadIds.removeFirst();
      }
    }
    data.snapshots.removeUpload(snapshotId);
    return Response.DONE;
  }

  Response removeSnapshot(long snapshotId) {
    ConsumerCommands consumers = new ConsumerCommands(data, entry, actor);
    data.listEvictableSnapshots().stream().filter(snapshot -> snapshot.snapshotId() == snapshotId)
        .flatMap(snapshot -> data.listRestoringConsumers(snapshot).stream())
        .forEach(consumer -> consumers.recordEviction(consumer, "appends are refused, and the snapshot that frees the "
            + "log needs the space of the replaced snapshot " + snapshotId + " at this consumer's checkpoint"));
    data.snapshots.removeSnapshots(
        data.listOlderSnapshots().stream().filter(snapshot -> snapshot.snapshotId() == snapshotId).toList());
    return Response.DONE;
  }

  Response commitSnapshot(LeaderCommand.CommitSnapshot command) {
    Optional<SnapshotInfo> published = data.snapshots.findSnapshot(command.snapshotId());
    if (published.isPresent()) {
      return new SnapshotResponse.SnapshotPublished(published.get());
    }
    SnapshotCatalog.Upload upload = data.snapshots.findUpload(command.snapshotId())
        .orElseThrow(() -> new RefusedException(ErrorCode.UNKNOWN_SNAPSHOT, "the upload of snapshot "
            + command.snapshotId() + " to log '" + data.getLogName() + "' was aborted; publish the snapshot again"));
    if (upload.offset() < data.floorOffset) {
      abortUpload(upload.snapshotId());
      return ReadFailures.createBelowFloor(data, upload.offset(), upload.kind());
    }
    data.snapshots.removeUpload(upload.snapshotId());
    return publishSnapshot(new SnapshotInfo(upload.snapshotId(), SnapshotInfo.Form.STORED, upload.kind(),
        upload.offset(), upload.sizeBytes(), command.sha256(), "", entry.timeMillis(), upload.actor()),
        upload.unrestricted());
  }

  Response publishExternal(SnapshotCommand.PublishExternalSnapshot command) {
    String kind = validateManifest(data.resolveOffset(command.offset()), command.kind(), command.sizeBytes());
    if (validateText("uri", command.uri()).isBlank()) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "uri is blank; give the location of the snapshot");
    }
    String sha256 = command.sha256().strip().toLowerCase(Locale.ROOT);
    if (!sha256.isEmpty() && !SHA_256.matcher(sha256).matches()) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT,
          "sha256 " + Names.quote(command.sha256()) + " is not 64 hexadecimal digits");
    }
    return publishSnapshot(
        new SnapshotInfo(entry.index(), SnapshotInfo.Form.EXTERNAL, kind, data.resolveOffset(command.offset()),
            command.sizeBytes(), sha256, command.uri(), entry.timeMillis(), actor),
        command.unrestricted() && data.formatVersion >= FormatVersion.V4);
  }

  static String validateKind(String kind) {
    return validateInput(() -> SnapshotCatalog.requireValidKind(kind));
  }

  /** {@code suggestsArchive} adds the remedy of an archive, which frees the records that consumers pin. */
  static Failure createUploadTooLarge(RetentionData data, long sizeBytes, long availableBytes,
      boolean suggestsArchive) {
    return Failure.of(ErrorCode.DISK_FULL, "a snapshot of " + Units.formatSize(sizeBytes) + " exceeds the "
        + Units.formatSize(Math.max(0, availableBytes)) + " that log '" + data.getLogName() + "' has left for one in "
        + "its budget of " + Units.formatSize(data.budget.totalBytes())
        + "; store it elsewhere and publish it with --uri, " + (suggestsArchive ? "set archive-uri, " : "") + "or "
        + describeBudgetRemedy(data));
  }

  /** Returns a clause on how to enlarge the budget. Unless it equals {@code max-bytes}, the disks are its limit. */
  static String describeBudgetRemedy(RetentionData data) {
    return data.budget.settings().maxBytes() == data.budget.totalBytes()
        ? "raise max-bytes, which needs free disk space"
        : "free disk space on the log's nodes";
  }

  /** Returns the largest upload of {@code kind} that the limits admit beside open ones of {@code uploadBytes}. */
  static long computeAvailableBytes(RetentionData data, String kind, long uploadBytes) {
    long maxBytes = data.budget.getSnapshotBytes();
    long heldBytes = uploadBytes
        + data.listPinnedSnapshots().stream().mapToLong(SnapshotCatalog::getStoredSize).sum();
    if (data.formatVersion < FormatVersion.V2) {
      return Math.clamp(2 * maxBytes - heldBytes, 0, maxBytes);
    }
    // An accepted snapshot can always be replaced, or its kind would hold the floor for good. A shared budget follows
    // the snapshots' size, so there the replacement may be a quarter larger.
    long replacedBytes = data.snapshots.findNewest(kind).map(SnapshotCatalog::getStoredSize).orElse(0L);
    return Math.max(Math.clamp(2 * maxBytes - heldBytes + replacedBytes, 0, maxBytes),
        replacedBytes + (data.budget.settings().maxBytes() == 0 ? replacedBytes / 4 : 0));
  }

  /** Returns the snapshot's kind. */
  private String validateManifest(long offset, String requestedKind, long sizeBytes) {
    if (data.keepsEveryRecord()) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "log '" + data.getLogName()
          + "' has snapshot-policy=none and keeps every record, as a ledger or a compacted topic must");
    }
    String kind = requestedKind.isEmpty() ? SnapshotInfo.DEFAULT_KIND : validateKind(requestedKind);
    if (sizeBytes < 0) {
      throw new RefusedException(ErrorCode.INVALID_ARGUMENT, "snapshot size " + sizeBytes + " is negative");
    }
    ConsumerCommands.requireReadable(data, entry, offset, kind);
    // The floor waits for a declared kind, so the limit must not refuse it.
    boolean isAwaited = data.formatVersion >= FormatVersion.V2
        && data.listLimits().stream().anyMatch(limit -> limit.isSnapshot() && limit.name().equals(kind));
    if (!isAwaited && data.snapshots.findNewest(kind).isEmpty()
        && data.snapshots.listSnapshots().stream().map(SnapshotInfo::kind).distinct().count() >= MAX_KIND_COUNT) {
      throw new RefusedException(ErrorCode.LIMIT_EXCEEDED, "log '" + data.getLogName() + "' has the maximum of "
          + MAX_KIND_COUNT + " snapshot kinds; use an existing kind in place of '" + kind + "'");
    }
    if (data.formatVersion >= FormatVersion.V2 && data.snapshots.listSnapshots().stream()
        .mapToLong(snapshot -> MANIFEST_OVERHEAD_LENGTH + snapshot.uri().length()).sum() >= MAX_MANIFESTS_LENGTH) {
      throw new RefusedException(ErrorCode.LIMIT_EXCEEDED, "the snapshot manifests of log '" + data.getLogName()
          + "' have the maximum of " + MAX_MANIFESTS_LENGTH + " characters; lower snapshots-per-kind, or advance the "
          + "consumers whose checkpoints are at old snapshots");
    }
    return kind;
  }

  private Response publishSnapshot(SnapshotInfo snapshot, boolean isUnrestricted) {
    data.snapshots.addSnapshot(snapshot);
    if (isUnrestricted) {
      data.snapshots.markUnrestricted(snapshot.snapshotId(), data.listArchivedSnapshots());
    }
    data.removeObsoleteSnapshots();
    return new SnapshotResponse.SnapshotPublished(snapshot);
  }
}
