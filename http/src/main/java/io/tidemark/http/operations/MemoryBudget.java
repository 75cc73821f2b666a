package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.OperationFailure;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that all open requests may hold together, so that they cannot exhaust the node's. Thread-safe. */
public final class MemoryBudget {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  Reservation openReservation() {
    return new Reservation();
  }

  /** The memory of one request. One thread uses it. */
  final class Reservation implements AutoCloseable {
    private long reservedBytes;

    /** Throws a failure at once if the budget has no room. */
    void addBytes(long byteCount) {
      reservedBytes += byteCount;
      if (usedBytes.addAndGet(byteCount) <= capacityBytes) {
        return;
      }
      String budget = "the " + Units.formatSize(capacityBytes) + " of memory that this node has for HTTP requests";
      throw reservedBytes > capacityBytes
          ? new HttpFailure(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, ErrorCode.LIMIT_EXCEEDED.name(),
              "the request needs more than " + budget + "; split it, or give the node a larger heap")
          : new OperationFailure(ErrorCode.OVERLOADED.name(),
              "other requests hold " + budget + "; nothing was changed, so retry later or on another node");
    }

    @Override
    public void close() {
      usedBytes.addAndGet(-reservedBytes);
    }
  }
}
