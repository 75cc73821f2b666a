package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.KafkaError;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A member of a group. Used on the coordinator's loop. */
final class Member {
  static final byte[] NO_BYTES = {};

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
  private @Nullable CompletableFuture<Joined> pendingJoin;
  private @Nullable CompletableFuture<Synced> pendingSync;

  Member(JoinRequest request, Caller caller) {
    this.request = request;
    this.caller = caller;
  }

  boolean isJoining() {
    return pendingJoin != null;
  }

  /** A member that waits for an answer cannot send heartbeats. */
  boolean isExpired(long nowNanos) {
    if (pendingJoin != null || pendingSync != null) {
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
}
