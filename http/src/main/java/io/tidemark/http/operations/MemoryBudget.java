package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.OperationFailure;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.server.quota.UserQuotas;
import io.tidemark.server.quota.UserUsage;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The memory that all open requests may hold together, so that they cannot exhaust the node's. Thread-safe. */
public final class MemoryBudget {
  private static final int BYTES_PER_PARTITION = 4 << 10;

  private final long capacityBytes;
  private final UserQuotas quotas;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Map<String, AtomicLong> usedBytesByThrottledUser = new ConcurrentHashMap<>();

  public MemoryBudget(long capacityBytes, UserQuotas quotas) {
    this.capacityBytes = capacityBytes;
    this.quotas = quotas;
  }

  Reservation openReservation(Identity identity) {
    return new Reservation(quotas.findUsage(identity).map(UserUsage::getQuota).filter(
        quota -> quota.appendBytesPerSecond() != Quota.UNLIMITED || quota.readBytesPerSecond() != Quota.UNLIMITED)
        .map(_ -> usedBytesByThrottledUser.computeIfAbsent(identity.name(), _ -> new AtomicLong())).orElse(null));
  }

  /** The memory of one request. One thread uses it. */
  final class Reservation implements AutoCloseable {
    /** The memory of all requests of the user, if it has a quota. */
    private final @Nullable AtomicLong userBytes;
    private long reservedBytes;

    private Reservation(@Nullable AtomicLong userBytes) {
      this.userBytes = userBytes;
    }

    /** Throws a failure at once if the budget has no room. */
    void addBytes(long byteCount) {
      reservedBytes += byteCount;
      long freeBytes = capacityBytes - usedBytes.addAndGet(byteCount);
      // A quota can delay a user's requests for hours, so together they get no more than remains for other users.
      boolean exceedsShare = userBytes != null && userBytes.addAndGet(byteCount) > Math.max(reservedBytes, freeBytes);
      if (freeBytes >= 0 && !exceedsShare) {
        return;
      }
      String budget = "the " + Units.formatSize(capacityBytes) + " of memory that this node has for HTTP requests";
      throw reservedBytes > capacityBytes
          ? new HttpFailure(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, ErrorCode.LIMIT_EXCEEDED.name(),
              "the request needs more than " + budget + "; split it, or give the node a larger heap")
          : new OperationFailure(ErrorCode.OVERLOADED.name(),
              "other requests hold " + (exceedsShare ? "what a user with a quota gets of " : "") + budget
                  + "; nothing was changed, so retry later or on another node");
    }

    /** Adds the heap of a reader or session for each of {@code partitionCount} partitions. */
    void addPartitions(int partitionCount) {
      addBytes((long) BYTES_PER_PARTITION * partitionCount);
    }

    @Override
    public void close() {
      usedBytes.addAndGet(-reservedBytes);
      if (userBytes != null) {
        userBytes.addAndGet(-reservedBytes);
      }
    }
  }
}
