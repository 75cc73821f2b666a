package io.tidemark.api;

import io.tidemark.client.LogStatus;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.LostRange;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.Comparator;
import java.util.Optional;

/** The JSON form of each operation's result, where it is more than {@link JsonObject#fromRecord}. */
public final class Results {
  /** The state of a replica that gave no report. */
  public static final String UNREACHABLE = "unreachable";

  private Results() {}

  /** Returns an object whose first field is the log's name. */
  public static JsonObject createLogResult(String logName) {
    JsonObject result = new JsonObject().put("log", Partitions.getLogName(logName));
    Partitions.findIndex(logName).ifPresent(partition -> result.put("partition", partition));
    return result;
  }

  /** Returns the log's name, followed by the components of {@code result}. */
  public static JsonObject convertLogResult(String logName, Record result) {
    return createLogResult(logName).putAll(JsonObject.fromRecord(result));
  }

  public static JsonObject convertLocation(Response.LogLocation location) {
    JsonObject result = createLogResult(location.name());
    if (location.partitionCount() > 0) {
      result.put("partitions", location.partitionCount());
    }
    return result.put("name", location.name()).put("log_id", location.logId())
        .put("first_offset", location.firstOffset()).put("replicas", location.replicas());
  }

  public static JsonObject convertCreatedLog(Response.LogLocation location, LogSettings settings) {
    return convertLocation(location).put("settings", settings)
        .put("notice", findCreationNotice(location.name(), settings));
  }

  /** Returns what the creator of a log must do before it can be cut. */
  public static Optional<String> findCreationNotice(String logName, LogSettings settings) {
    return Optional.of("The log cannot be cut yet: no snapshot stands for its records. Publish "
        + "snapshots with 'tidemark snapshot publish " + logName + "', or, if its readers keep no state, run "
        + "'tidemark log update " + Partitions.getLogName(logName) + " --set snapshot-policy=position'.")
        .filter(_ -> settings.snapshotPolicy() == LogSettings.SnapshotPolicy.REQUIRED);
  }

  public static JsonObject convertDeletedLog(String logName) {
    return createLogResult(logName).put("deleted", true);
  }

  public static JsonObject convertStartedTransfer(String logName) {
    return createLogResult(logName).put("transfer_started", true);
  }

  public static JsonObject convertLostRange(LostRange range) {
    return new JsonObject().put("from_offset", range.fromOffset()).put("to_offset", range.toOffset())
        .put("decision", range.decisionId()).put("shared_offset", range.sharedOffset());
  }

  public static JsonObject convertLogStatus(LogStatus status) {
    return convertLogResult(status.name(), status)
        .put("leader_id", status.leaderId() == 0 ? null : status.leaderId())
        .put("commit_offset", status.confirmed() ? status.commitOffset() : null)
        .put("archived_offset", status.findArchivedOffset())
        .put("local_floor_offset", status.getLocalFloorOffset())
        .put("lost_ranges", status.getLostRanges().ranges().stream().map(Results::convertLostRange).toList())
        .put("membership", status.findMembership().map(Results::convertMembership))
        .put("replicas", status.replicas().stream().sorted(Comparator.comparingInt(replica -> replica.node().nodeId()))
            .map(replica -> convertReplica(replica, status.findRole(replica.node().nodeId()))).toList());
  }

  public static JsonObject convertCheckpoint(String logName, String consumerName, long offset) {
    return createLogResult(logName).put("name", consumerName).put("checkpoint_offset", offset);
  }

  public static JsonObject convertEviction(String logName, Response.Eviction eviction, boolean dryRun) {
    return convertLogResult(logName, eviction.consumer()).put("dry_run", dryRun)
        .put("decision_id", dryRun ? null : eviction.decisionId())
        .put("safe_limit_offset", eviction.safeLimitOffset()).put("released_bytes", eviction.releasedBytes())
        .put("restore_snapshot", eviction.snapshot());
  }

  /** Returns the rewound consumer, with a notice of what its Kafka readers need. */
  public static JsonObject convertRewind(String logName, ConsumerInfo consumer) {
    return convertLogResult(logName, consumer).put("notice",
        consumer.kafkaSuspension().map(suspension -> suspension.formatDescription(logName, consumer.name())));
  }

  public static JsonObject convertSessionDeletion(String logName, Response.SessionDeleted deletion) {
    return convertLogResult(logName, deletion.session()).put("deleted", true).put("decision_id", deletion.decisionId());
  }

  public static JsonObject convertUnregistration(String logName, String consumerName) {
    return createLogResult(logName).put("name", consumerName).put("unregistered", true);
  }

  private static JsonObject convertMembership(MembershipStatus status) {
    return JsonObject.fromRecord(status.membership()).put("remaining_bytes", status.remainingBytes())
        .put("waiting_for", Optional.of(status.waitingFor()).filter(text -> !text.isEmpty()));
  }

  private static JsonObject convertReplica(LogStatus.Replica replica, Optional<Membership.Role> role) {
    Optional<ReplicaStatus> status = replica.status();
    return JsonObject.fromRecord(replica.node()).put("role", role.map(JsonObject::formatEnum))
        .put("state", status.map(report -> JsonObject.formatEnum(report.state())).orElse(UNREACHABLE))
        .put("term", status.map(ReplicaStatus::term))
        .put("durable_offset", status.map(ReplicaStatus::durableOffset))
        .put("commit_offset", status.map(ReplicaStatus::commitOffset))
        .put("visible_offset", status.map(ReplicaStatus::visibleOffset))
        .put("floor_offset", status.map(ReplicaStatus::floorOffset))
        .put("first_stored_offset", status.map(ReplicaStatus::firstStoredOffset))
        .put("used_bytes", status.map(ReplicaStatus::usedBytes))
        .put("waiting_for", status.map(ReplicaStatus::waitingFor).filter(text -> !text.isEmpty()))
        .put("problem", Optional.of(replica.problem()).filter(text -> !text.isEmpty()));
  }
}
