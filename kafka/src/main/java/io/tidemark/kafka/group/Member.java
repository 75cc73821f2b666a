package io.tidemark.kafka.group;

import io.netty.buffer.Unpooled;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.FieldReader;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.Tokens;
import io.tidemark.server.catalog.KafkaMember;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A member of a group. Used on the coordinator's loop. */
final class Member {
  static final byte[] NO_BYTES = {};
  private static final String KAFKAJS_ASSIGNOR = "RoundRobinAssigner";
  private static final int SARAMA_MAX_JOIN_VERSION = 1;
  /** librdkafka checks the poll interval twice a second. */
  private static final int POLL_CHECK_DELAY_MILLIS = 1_000;
  private static final String SARAMA_ID = "sarama";

  /** The answer to JoinGroup. Only the group's leader gets the {@code members}. */
  record Joined(KafkaError error, int generation, String protocol, String leaderId, String memberId,
      List<Description> members) {
    static Joined ofError(KafkaError error, String memberId) {
      return new Joined(error, -1, "", "", memberId, List.of());
    }
  }

  /** The answer to SyncGroup. */
  record Synced(KafkaError error, byte[] assignment) {}

  record Description(String memberId, @Nullable String instanceId, String clientId, byte[] subscription,
      byte[] assignment) {}

  final String id = UUID.randomUUID().toString();
  JoinRequest request;
  Caller caller;
  byte[] assignment = NO_BYTES;
  long lastContactNanos;
  /** Whether the application may commit records that it got before this membership; see {@link LostMembers}. */
  boolean mayHoldOldRecords;
  /** Whether, beyond that, this coordinator has removed a member on the same connection. */
  boolean isFormerMember;
  final ReplayEvidence replayEvidence = new ReplayEvidence();
  /** Whether kafkajs may repeat a commit from before this membership; see {@link CommitRetries}. */
  boolean mayRetryOldCommit;
  /** Whether a commit was refused for that reason after the last possible retry, so that a join ends the doubt. */
  boolean hasRefusedRetry;
  private final long joinNanos;
  private KafkaMember stored;
  private @Nullable CompletableFuture<Joined> pendingJoin;
  private @Nullable CompletableFuture<Synced> pendingSync;

  Member(JoinRequest request, Caller caller, long joinNanos, boolean mayRetryCommit) {
    this.joinNanos = joinNanos;
    this.request = request;
    this.caller = caller;
    mayRetryOldCommit = mayRetryCommit && isKafkajs();
    stored = createStored(id, request, caller, KafkaMember.State.JOINING);
  }

  static String hashInstanceId(@Nullable String instanceId) {
    return instanceId == null ? "" : Tokens.computeHash(instanceId);
  }

  KafkaMember toStored() {
    return stored;
  }

  /** Records that the client is about to learn its member id. */
  void recordGeneration(long nowNanos) {
    if (mayHoldOldRecords || stored.state() == KafkaMember.State.ACTIVE) {
      replayEvidence.minimumPositions.recordRebalance(nowNanos);
    }
    stored = createStored(id, request, caller, KafkaMember.State.ACTIVE);
  }

  /**
   * Returns whether the client may join on a thread of its own while its application processes records, as librdkafka
   * and aiokafka do. kafka-clients joins within a poll, kafkajs between two batches, and Sarama between two sessions.
   */
  boolean joinsInBackground() {
    return switch (caller.getSoftware()) {
      case JAVA -> false;
      case UNNAMED -> !isKafkajs() && !request.clientId().equals(SARAMA_ID);
      case RECENT_LIBRDKAFKA, LIBRDKAFKA, OTHER -> true;
    };
  }

  boolean isKafkajs() {
    return request.protocols().containsKey(KAFKAJS_ASSIGNOR);
  }

  int getMaxPollIntervalMillis() {
    return computeMaxPollIntervalMillis(caller.getSoftware(), request.version(), request.rebalanceTimeoutMillis());
  }

  /** aiokafka names no software, and sends its session timeout in place of its poll interval, which is thus unknown. */
  static int computeMaxPollIntervalMillis(ClientSoftware software, int joinVersion, int rebalanceTimeoutMillis) {
    return software == ClientSoftware.UNNAMED && joinVersion > SARAMA_MAX_JOIN_VERSION
        ? Integer.MAX_VALUE
        : rebalanceTimeoutMillis;
  }

  /** librdkafka leaves its group once its application has exceeded that interval. */
  boolean hasOutlastedPollInterval(long nowNanos) {
    return caller.getSoftware().mayBeLibrdkafka()
        && TimeUnit.NANOSECONDS.toMillis(nowNanos - joinNanos) - POLL_CHECK_DELAY_MILLIS > getMaxPollIntervalMillis();
  }

  /**
   * Returns whether a commit below another client's checkpoint may be that of an old record, instead of a seek.
   *
   * @param precedesGeneration whether it is also below the checkpoint at which this generation has started
   */
  boolean mayCommitOldRecord(String logName, boolean precedesGeneration, long nowNanos) {
    return joinsInBackground()
        && (precedesGeneration && isFormerMember && !hasOutlastedPollInterval(nowNanos) || lacksPartition(logName));
  }

  /** Returns false if the assignment is not one of the consumer protocol. */
  private boolean lacksPartition(String logName) {
    if (assignment.length == 0) {
      return true;
    }
    FieldReader reader = new FieldReader(Unpooled.wrappedBuffer(assignment));
    try {
      reader.readShort(); // Version.
      return reader.readArray(() -> Map.entry(reader.readString(), reader.readArray(reader::readInt))).stream()
          .noneMatch(topic -> topic.getKey().equals(Partitions.getLogName(logName))
              && topic.getValue().contains(Partitions.findIndex(logName).orElse(0)));
    } catch (MalformedDataException _) {
      return false;
    }
  }

  boolean isJoining() {
    return pendingJoin != null;
  }

  boolean isWaiting() {
    return pendingJoin != null || pendingSync != null;
  }

  /** A member that waits for an answer cannot send heartbeats. */
  boolean isExpired(long nowNanos) {
    if (isWaiting()) {
      lastContactNanos = nowNanos;
    }
    return nowNanos - lastContactNanos > TimeUnit.MILLISECONDS.toNanos(request.sessionTimeoutMillis());
  }

  CompletableFuture<Joined> awaitJoin() {
    completeJoin(Joined.ofError(KafkaError.REBALANCE_IN_PROGRESS, id));
    pendingJoin = new CompletableFuture<>();
    return pendingJoin;
  }

  CompletableFuture<Synced> awaitSync() {
    completeSync(KafkaError.REBALANCE_IN_PROGRESS);
    pendingSync = new CompletableFuture<>();
    return pendingSync;
  }

  void completeJoin(Joined result) {
    CompletableFuture<Joined> future = pendingJoin;
    pendingJoin = null;
    if (future != null) {
      future.complete(result);
    }
  }

  void completeSync(KafkaError error) {
    CompletableFuture<Synced> future = pendingSync;
    pendingSync = null;
    if (future != null) {
      future.complete(new Synced(error, error == KafkaError.NONE ? assignment : NO_BYTES));
    }
  }

  Description describe(String protocol) {
    return new Description(id, request.instanceId(), request.clientId(),
        request.protocols().getOrDefault(protocol, NO_BYTES), assignment);
  }

  private static KafkaMember createStored(String id, JoinRequest request, Caller caller, KafkaMember.State state) {
    return new KafkaMember(request.groupId(), id, GroupTable.getUserName(caller),
        caller.computeClientHash(request.clientId()), hashInstanceId(request.instanceId()),
        request.sessionTimeoutMillis(), request.rebalanceTimeoutMillis(), state);
  }
}
