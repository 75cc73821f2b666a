package io.tidemark.core.retention;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.KafkaReadSuspension;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Starts and ends the log's {@link KafkaReadSuspension}, which the Kafka listeners enforce from format 4 on. */
final class KafkaReads {
  /** A backup of an older format gets format 4 soon after its restore. An upgrade after this time suspends nothing. */
  private static final long MAX_UPGRADE_DELAY_MILLIS = Duration.ofMinutes(10).toMillis();

  record Image(KafkaReadSuspension suspension, List<String> resumedNames) {}

  private Optional<KafkaReadSuspension> suspension;
  /** The consumers that were resumed on their own during the suspension. */
  private final Set<String> resumedNames;
  /** Not replicated, because nodes of format 3 lack it: the entry that raises the format carries it. */
  private Optional<KafkaReadSuspension> unrecordedSuspension = Optional.empty();
  private long unrecordedTimeMillis;

  KafkaReads(Optional<Image> image) {
    suspension = image.map(Image::suspension);
    resumedNames = new TreeSet<>(image.map(Image::resumedNames).orElse(List.of()));
  }

  Optional<Image> createImage() {
    return suspension.map(found -> new Image(found, List.copyOf(resumedNames)));
  }

  /**
   * Returns the suspension for the commits of a consumer, or with an empty {@code consumerName} for fetches. That of a
   * recent restore in an older format counts before the format is raised.
   */
  Optional<KafkaReadSuspension> findSuspension(String consumerName, long lastEntryMillis) {
    return suspension.filter(_ -> !resumedNames.contains(consumerName))
        .or(() -> unrecordedSuspension.filter(_ -> lastEntryMillis - unrecordedTimeMillis <= MAX_UPGRADE_DELAY_MILLIS));
  }

  Optional<KafkaReadSuspension> findUnrecordedSuspension() {
    return unrecordedSuspension;
  }

  /** {@code restore} is present if the term is the first after a known restore. */
  void applyTermStart(int formatVersion, long timeMillis, Optional<KafkaReadSuspension> restore) {
    if (formatVersion >= FormatVersion.V4) {
      restore.ifPresent(this::suspendReads);
    } else if (restore.isPresent()) {
      unrecordedSuspension = restore;
      unrecordedTimeMillis = timeMillis;
    } else if (timeMillis - unrecordedTimeMillis > MAX_UPGRADE_DELAY_MILLIS) {
      unrecordedSuspension = Optional.empty();
    }
  }

  /** Keeps the lower offset of an earlier restore that has not been confirmed. */
  private void suspendReads(KafkaReadSuspension restore) {
    suspension = Optional.of(new KafkaReadSuspension(Math.min(restore.restoredEndOffset(),
        suspension.map(KafkaReadSuspension::restoredEndOffset).orElse(Long.MAX_VALUE)), restore.id()));
    resumedNames.clear();
  }

  /** {@code restore} is what the entry that raises the log to format 4 carries. */
  void applyUpgrade(Optional<KafkaReadSuspension> restore) {
    restore.ifPresent(this::suspendReads);
    unrecordedSuspension = Optional.empty();
  }

  void resumeConsumer(String name, Set<String> existingNames) {
    if (suspension.isPresent()) {
      resumedNames.retainAll(existingNames);
      resumedNames.add(name);
    }
  }

  Response resumeReads(long suspensionId, String logName, DecisionWriter decisions) {
    suspension.ifPresent(found -> {
      if (found.id() != suspensionId) {
        throw new RefusedException(ErrorCode.CONDITION_FAILED, "log '" + logName + "' has suspension " + found.id()
            + ", not " + suspensionId + ": it was restored again; stop its Kafka readers, and resume it again");
      }
      decisions.addDecision(Decision.Type.POLICY_CHANGE, logName,
          "Kafka reads above the restored offset " + found.restoredEndOffset() + " resumed");
    });
    suspension = Optional.empty();
    resumedNames.clear();
    return Response.DONE;
  }
}
