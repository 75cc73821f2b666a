package io.tidemark.server.archive;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.Futures;
import io.tidemark.archive.Manifest;
import io.tidemark.core.retention.ArchiveState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks an instance as ended when its log's {@code archive-uri} is removed or changed, so that no restore takes it for
 * the whole log. The change does not wait for the store, so every replica tries until it succeeds or stops.
 */
final class InstanceCloser {
  private static final Logger LOGGER = LoggerFactory.getLogger(InstanceCloser.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Target(String uri, long storeId, ArchiveKeys keys) {}

  private final ArchiveAccess archive;
  private @Nullable ArchiveState lastState;
  private @Nullable Target target;

  InstanceCloser(ArchiveAccess archive) {
    this.archive = archive;
  }

  /** Must be called before the first entry is applied, and after each. */
  void checkState() {
    ArchiveState state = archive.findState().orElse(null);
    if (Objects.equals(state, lastState)) {
      return;
    }
    lastState = state;
    String uri = archive.replica().getState().getSettings().archiveUri();
    if (target != null && !target.uri().equals(uri)) {
      markEnded(target, archive.replica().getState().getGenerationId(), true);
    }
    target = state == null || state.storeId() == 0 || uri.isEmpty() ? null
        : new Target(uri, state.storeId(), archive.getKeys());
  }

  /** After a power loss the newest manifest has an earlier generation. If this is a copy, it is the original's. */
  private void markEnded(Target ended, long generationId, boolean isFirstAttempt) {
    long hostId = archive.resources().getHostId();
    archive.runOnStore(ended.uri(), ended.storeId(),
        store -> store.putObject(ended.keys().formatEndKey(generationId), List.of(new byte[1]))
            .thenCompose(_ -> Manifest.readNewest(store, ended.keys()))
            .thenCompose(
                newest -> Futures.runInSequence(newest.filter(found -> found.isOfHost(hostId)).stream().toList(),
                    own -> store.putObject(own.getEndKey(), List.of(new byte[1])))),
        _ -> {}, failure -> {
          if (isFirstAttempt) {
            LOGGER.warn("The former archive is not marked as ended yet, so 'cluster restore' would restore it: {}",
                failure.message());
          }
          archive.replica().scheduleTask(RETRY_DELAY_NANOS, () -> markEnded(ended, generationId, false));
        });
  }
}
