package io.tidemark.core.retention;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.KafkaReadSuspension;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Starts and ends the log's {@link KafkaReadSuspension}. Before format 4 the replicas can differ in it, because older
 * releases lack it. No entry depends on it then, and the one that raises the format replaces it by the leader's.
 */
public final class KafkaReads {
  /** An older release's restore suspends nothing if the upgrade follows after this time. */
  private static final long MAX_UPGRADE_DELAY_MILLIS = Duration.ofMinutes(10).toMillis();
  private static final int MAX_CARRIED_NAME_COUNT = 1024;

  record Image(KafkaReadSuspension suspension, List<String> resumedNames, Optional<Long> expiryMillis) {}

  private Optional<KafkaReadSuspension> suspension;
  /** The consumers that were resumed on their own during the suspension. */
  private final Set<String> resumedNames;
  /** Present only for the restore of an older release, until the format is raised. */
  private Optional<Long> expiryMillis;

  KafkaReads(Optional<Image> image) {
    suspension = image.map(Image::suspension);
    resumedNames = new TreeSet<>(image.map(Image::resumedNames).orElse(List.of()));
    expiryMillis = image.flatMap(Image::expiryMillis);
  }

  public static KafkaReads of(RetentionState state) {
    return state.getData().kafkaReads;
  }

  Optional<Image> createImage() {
    return suspension.map(found -> new Image(found, List.copyOf(resumedNames), expiryMillis));
  }

  /** Returns the suspension for the commits of a consumer, or with an empty {@code consumerName} for fetches. */
  public Optional<KafkaReadSuspension> findSuspension(String consumerName) {
    return suspension.filter(_ -> !resumedNames.contains(consumerName));
  }

  /** {@code restore} is present if the term is the first after a known restore. */
  void applyTermStart(long timeMillis, Optional<KafkaReadSuspension> restore, boolean isPermanent) {
    expireSuspension(timeMillis);
    if (restore.isPresent()) {
      boolean hadPermanentSuspension = suspension.isPresent() && expiryMillis.isEmpty();
      // An earlier restore that has not been confirmed keeps its lower offset.
      replaceSuspension(Optional.of(new KafkaReadSuspension(Math.min(restore.get().restoredEndOffset(),
          suspension.map(KafkaReadSuspension::restoredEndOffset).orElse(Long.MAX_VALUE)), restore.get().id())));
      if (!isPermanent && !hadPermanentSuspension) {
        expiryMillis = Optional.of(timeMillis + MAX_UPGRADE_DELAY_MILLIS);
      }
    }
  }

  void expireSuspension(long timeMillis) {
    if (expiryMillis.isPresent() && timeMillis > expiryMillis.get()) {
      replaceSuspension(Optional.empty());
    }
  }

  /** The new suspension does not expire, and applies to all consumers. */
  public void replaceSuspension(Optional<KafkaReadSuspension> newSuspension) {
    suspension = newSuspension;
    resumedNames.clear();
    expiryMillis = Optional.empty();
  }

  /** Returns the names for the entry that raises the format. The consumers beyond its limit are suspended again. */
  List<String> listResumedNames() {
    return resumedNames.stream().limit(MAX_CARRIED_NAME_COUNT).toList();
  }

  void addResumedNames(List<String> names) {
    resumedNames.addAll(names);
  }

  void resumeConsumer(String name, Set<String> existingNames) {
    if (suspension.isPresent()) {
      resumedNames.retainAll(existingNames);
      resumedNames.add(name);
    }
  }

  /** Returns the suspension that has ended, if there was one. */
  Optional<KafkaReadSuspension> resumeReads(long suspensionId, String logName) {
    Optional<KafkaReadSuspension> ended = suspension;
    if (ended.isPresent() && ended.get().id() != suspensionId) {
      throw new RefusedException(ErrorCode.CONDITION_FAILED, "log '" + logName + "' has suspension " + ended.get().id()
          + ", not " + suspensionId + ": it was restored again; stop its Kafka readers, and resume it again");
    }
    replaceSuspension(Optional.empty());
    return ended;
  }
}
