package io.tidemark.faulttests.run;

import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStores;
import io.tidemark.archive.store.S3Options;
import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import io.tidemark.protocol.ErrorCode;

/** Verifies a log's archive without the cluster, and records its content as the reads of one more reader. */
record ArchiveReadback(RecordingClient client, String uri) {
  /** Throws {@link TidemarkException} until every committed record is archived. */
  void readArchive() {
    LogStatus status = client.admin.getLogStatus(client.logName);
    if (status.findArchivedOffset().orElse(0L) < status.commitOffset()) {
      throw TidemarkException.of(ErrorCode.REPLICA_UNAVAILABLE,
          "the archive ends at " + status.findArchivedOffset() + ", below offset " + status.commitOffset());
    }
    try (var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      ArchiveReader reader = new ArchiveReader(stores.openStore(uri));
      Manifest manifest = reader.selectManifest(client.logName, "");
      if (ArchiveVerifier.verifyInstance(reader, manifest).endOffset() < status.commitOffset()) {
        recordDefect("its manifest ends below the archived offset " + status.commitOffset());
      }
      recordReads(reader, manifest, status.floorOffset());
    } catch (ArchiveException e) {
      recordDefect(String.valueOf(e.getMessage()));
    }
  }

  private void recordReads(ArchiveReader reader, Manifest manifest, long fromOffset) {
    String readerId = client.createId();
    client.history.writeEvent(new Event.ReaderOpen(client.history.measureInstant(), readerId, 0, false, fromOffset,
        fromOffset, manifest.getRange().endOffset()));
    reader.visitRecords(manifest, fromOffset, cursor -> {
      client.history.writeEvent(new Event.Read(client.history.measureInstant(), readerId, cursor.getOffset(),
          new long[]{
              Digests.digestRecord(cursor.getTimestamp(), cursor.copyKey(), cursor.copyValue(),
                  cursor.copyHeaders())}));
      return true;
    });
  }

  private void recordDefect(String problem) {
    client.history.writeEvent(new Event.Defect(client.history.measureInstant(), "the archive is invalid: " + problem));
  }
}
