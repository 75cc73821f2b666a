package io.tidemark.server.replica;

import io.tidemark.core.replica.Replica;
import io.tidemark.server.archive.ArchiveAccess;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A replica's records, extended below the local floor by the log's archive if it has one. */
final class ArchivedRecordSource extends ReplicaRecordSource {
  private final ArchiveAccess archive;

  ArchivedRecordSource(Replica replica, ArchiveAccess archive) {
    super(replica);
    this.archive = archive;
  }

  /** The archive has its own queue and timeouts, so a slow store delays no reader of the disk. */
  @Override
  public boolean isCached(long offset) {
    return archive.isArchiveOnly(offset) || super.isCached(offset);
  }

  @Override
  public void readRecords(long offset, int maxBytes, Consumer<ReadResult> onRead) {
    if (!archive.isArchiveOnly(offset)) {
      super.readRecords(offset, maxBytes, onRead);
      return;
    }
    archive.readEntries(offset, maxBytes, entries -> deliverEntries(entries, ReplicaRecordSource::hasRecords, onRead),
        failure -> onRead.accept(new ReadResult(List.of(), 0, Optional.of(failure))));
  }

  @Override
  public boolean readArchivedEntries(long position, long minOffset, Consumer<ReadResult> onRead) {
    if (!archive.isArchiveOnly(minOffset)) {
      return false;
    }
    archive.readEntriesAtPosition(position, minOffset, entries -> deliverEntries(entries, _ -> true, onRead),
        failure -> onRead.accept(new ReadResult(List.of(), 0, Optional.of(failure))));
    return true;
  }
}
