package io.tidemark.client.internal;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews the lease of one instance of a consumer on the client's event loop, and keeps its assignment. Thread-safe. */
public final class ShardMembership {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMembership.class);
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(2);
  /** An instance that has not asked for its assignment for this long is blocked, and lets its lease expire. */
  private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(5);

  /**
   * @param leaseId changes when a lease has expired, so that others may have held the shards meanwhile
   * @param shards ascending
   */
  public record Assignment(long leaseId, List<Integer> shards) {}

  /** An instance, the sequence of its next renewal, and the time since its last one. */
  public record Member(long instanceId, long sequence, Optional<ShardReservations.Image> reservations,
      long leaseAgeMillis) {}

  private final AsyncClient client;
  private final Response.LogLocation location;
  private final String consumerName;
  private final int shardCount;
  private final Set<Integer> heldShards = new TreeSet<>();
  private final ShardReservations reservations = new ShardReservations();
  private final CompletableFuture<Response> firstAssignment = new CompletableFuture<>();
  private Assignment assignment = new Assignment(0, List.of());
  private @Nullable Failure failure;
  /** Why the last renewal has failed, if the leader has refused it for now. */
  private @Nullable Failure overload;
  /** The last renewal of a resumed instance, once it has an assignment. */
  private LogRequest.@Nullable RenewShards answeredRenewal;
  private long instanceId;
  private long sequence;
  private long leaseStartNanos;
  private long lastUseNanos;
  private boolean hasLeft;
  private boolean isSuspended;
  private boolean isResumed;
  private boolean hasReportedOutage;

  /** The leader of {@code location} assigns the shards. */
  public ShardMembership(AsyncClient client, Response.LogLocation location, String consumerName, int shardCount) {
    this.client = client;
    this.location = location;
    this.consumerName = consumerName;
    this.shardCount = shardCount;
    lastUseNanos = client.getEventLoop().getNanoTime();
  }

  /** Starts the renewals. */
  public void join() {
    client.getEventLoop().execute(this::renewLease);
  }

  /** Starts the renewals for a suspended {@code member}. Completes with its assignment, or stops them and fails. */
  public synchronized CompletableFuture<Response> resume(Member member, Collection<Integer> shards) {
    isResumed = true;
    instanceId = member.instanceId();
    sequence = member.sequence();
    heldShards.addAll(shards);
    leaseStartNanos = client.getEventLoop().getNanoTime();
    member.reservations()
        .ifPresent(image -> reservations.restoreImage(image, shardCount, member.leaseAgeMillis(), leaseStartNanos));
    client.getEventLoop().schedule(Limits.SHARD_LEASE.toNanos(), this::failResumption);
    join();
    return firstAssignment.whenComplete((unused, error) -> {
      if (error != null) {
        suspend();
      }
    });
  }

  /** Stops the renewals without releasing any shard. */
  public synchronized Member suspend() {
    isSuspended = true;
    long nowNanos = client.getEventLoop().getNanoTime();
    return new Member(instanceId, sequence, reservations.createImage(nowNanos),
        TimeUnit.NANOSECONDS.toMillis(nowNanos - leaseStartNanos));
  }

  /** Returns the shards to read. Each counts as held until {@link #releaseShardsExcept} omits it. */
  public synchronized Assignment claimAssignment() {
    if (failure != null) {
      throw TidemarkException.of(failure);
    }
    lastUseNanos = client.getEventLoop().getNanoTime();
    expireLease();
    heldShards.addAll(assignment.shards());
    return assignment;
  }

  /** Returns whether the lease with {@code leaseId} has not expired. */
  public synchronized boolean hasLease(long leaseId) {
    expireLease();
    return assignment.leaseId() == leaseId;
  }

  /** Returns whether this instance runs, and has {@code shard} under the lease with {@code leaseId}. */
  public synchronized boolean isAssigned(long leaseId, int shard) {
    return !hasLeft && !isSuspended && hasLease(leaseId) && Collections.binarySearch(assignment.shards(), shard) >= 0;
  }

  public synchronized void releaseShardsExcept(Collection<Integer> shards) {
    heldShards.retainAll(shards);
  }

  /** Releases all shards. The result never fails, because the lease expires anyway. */
  public synchronized CompletableFuture<Response> leave() {
    hasLeft = true;
    return client.callLeader(location, createRenewal(List.of()), RENEWAL_TIMEOUT)
        .exceptionally(ignored -> Response.DONE);
  }

  private synchronized void failResumption() {
    firstAssignment.completeExceptionally(TidemarkException.of(overload != null ? overload
        : Failure.of(ErrorCode.NO_QUORUM, "no leader has renewed the instance's lease; repeat the request")));
  }

  private void expireLease() {
    if (!(assignment.shards().isEmpty() && heldShards.isEmpty() && reservations.getShards().isEmpty())
        && client.getEventLoop().getNanoTime() - leaseStartNanos > Limits.SHARD_LEASE.toNanos()) {
      assignment = new Assignment(assignment.leaseId() + 1, List.of());
      // A leader would take a report of these for a lease, and give them to this instance or take them from another.
      heldShards.clear();
      reservations.clear();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every outcome.
  private synchronized void renewLease() {
    long sendNanos = client.getEventLoop().getNanoTime();
    instanceId = instanceId == 0 ? client.getContext().random.nextLong() : instanceId;
    if (hasLeft || isSuspended) {
      return;
    }
    expireLease();
    if (sendNanos - lastUseNanos > MAX_IDLE_NANOS) {
      handleResponse(Response.DONE, sendNanos);
    } else {
      LogRequest.RenewShards renewal =
          createRenewal(Stream.concat(heldShards.stream(), assignment.shards().stream()).distinct().sorted().toList());
      client.callLeader(location, renewal, RENEWAL_TIMEOUT).exceptionally(Failures::unwrapFailure)
          .thenAccept(response -> handleRenewal(renewal, response, sendNanos));
    }
  }

  /**
   * A resumed instance repeats the sequence of an unchanged renewal. Its state may be resumed again after a lost
   * response, and the leader refuses that repetition until it has reached the highest sequence.
   */
  private LogRequest.RenewShards createRenewal(List<Integer> shards) {
    Set<Integer> held = new HashSet<>(shards);
    List<Integer> reserved =
        reservations.getShards().stream().filter(shard -> !hasLeft && !held.contains(shard)).toList();
    boolean isUnchanged = answeredRenewal != null && !hasLeft && answeredRenewal.heldShards().equals(shards)
        && answeredRenewal.reservedShards().equals(reserved);
    answeredRenewal = null;
    return new LogRequest.RenewShards(location.logId(), consumerName, instanceId,
        isUnchanged ? sequence - 1 : sequence++, shardCount, shards, hasLeft, reserved);
  }

  private synchronized void handleRenewal(LogRequest.RenewShards renewal, Response response, long sendNanos) {
    answeredRenewal = isResumed && response instanceof ConsumerResponse.ShardAssignment ? renewal : null;
    overload = response instanceof Failure refusal && refusal.code() == ErrorCode.OVERLOADED ? refusal : null;
    handleResponse(response, sendNanos);
  }

  private synchronized void handleResponse(Response response, long sendNanos) {
    if (response instanceof Failure refusal && !Failures.isTransient(refusal)) {
      failure = refusal;
      firstAssignment.completeExceptionally(TidemarkException.of(refusal));
      return;
    }
    expireLease();
    if (response instanceof Failure outage && assignment.shards().isEmpty() && !hasReportedOutage) {
      hasReportedOutage = true;
      LOGGER.warn("Consumer {} reads nothing until log {}, which assigns its shards, answers: {}",
          Names.quote(consumerName), Names.quote(location.name()), outage.message());
    }
    if (response instanceof ConsumerResponse.ShardAssignment assigned) {
      hasReportedOutage = false;
      leaseStartNanos = sendNanos;
      assignment = new Assignment(assignment.leaseId(),
          reservations.selectReadableShards(assigned, client.getEventLoop().getNanoTime()));
      firstAssignment.complete(assigned);
    }
    client.getEventLoop().schedule(RENEWAL_INTERVAL_NANOS, this::renewLease);
  }
}
