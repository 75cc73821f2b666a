package io.tidemark.server.archive;

import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.SiteAccess;
import io.tidemark.server.runtime.ArchiveResources;
import io.tidemark.server.service.ReplicaAccess;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * During one leadership, stores the cluster's rights in the log's archive. Of a node's logs that share a URI, the first
 * to notice a version stores it. Another stores it again when that leadership ends, so that a current instance has it.
 */
final class SiteAccessUploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteAccessUploader.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ArchiveAccess archive;
  private final ReplicaAccess replica;
  private final ArchiveResources.GrantSource source;
  private final String uri;
  private boolean uploading;
  private boolean failureLogged;

  SiteAccessUploader(ArchiveAccess archive) {
    this.archive = archive;
    replica = archive.replica();
    source = archive.resources().getGrantSource();
    uri = replica.getState().getSettings().archiveUri();
  }

  /** Starts an upload, unless this node has stored the current version or is storing it. */
  void uploadIfChanged() {
    long version = source.getVersion().getAsLong();
    if (uploading || version == 0 || !source.uploadClaims().tryClaim(uri, version, this)) {
      return;
    }
    ArchivedAccess access = source.describeSiteAccess().get();
    if (access.clusterUuid().isEmpty() || access.position() == 0) {
      releaseClaim();
      return;
    }
    var site = new SiteAccess(replica.context().replica().getTimeMillis(), access, archive.getKeys());
    uploading = true;
    archive.runOnStore(uri, site::putAccess,
        _ -> {
          uploading = false;
          failureLogged = false;
        }, failure -> {
          if (!failureLogged) {
            LOGGER.warn("the archive lacks the current grants and tokens until a retry succeeds: {}",
                failure.message());
          }
          failureLogged = true;
          replica.scheduleTask(RETRY_DELAY_NANOS, () -> uploading = false);
          releaseClaim();
        });
  }

  void releaseClaim() {
    source.uploadClaims().releaseClaim(uri, this);
  }
}
