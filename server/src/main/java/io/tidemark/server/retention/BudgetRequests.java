package io.tidemark.server.retention;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The budgets that a leader's rejected appends and uploads need. Each lasts until its client has had time to retry. */
final class BudgetRequests {
  /** How long an upload is answered with a retriable failure, while the controller may raise the budget. */
  private static final long UPLOAD_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_REQUEST_COUNT = 32;
  private static final long APPEND_KEY = -1;

  /** For an upload, {@code grantedBytes} is the space that the log had at {@code startNanos}. */
  private record Request(long budgetBytes, long grantedBytes, long startNanos, long renewalNanos) {}

  /** The key is the size of the upload, or {@link #APPEND_KEY}. */
  private final Map<Long, Request> requests = new TreeMap<>();

  void addAppend(long budgetBytes, long nanoTime) {
    Request previous = requests.get(APPEND_KEY);
    if (previous == null || budgetBytes >= previous.budgetBytes()) {
      requests.put(APPEND_KEY, new Request(budgetBytes, 0, nanoTime, nanoTime));
    }
  }

  /**
   * Returns whether the upload should still wait for {@code budgetBytes}. The wait restarts when {@code grantedBytes}
   * has grown, since another upload has then taken that space.
   */
  boolean addUpload(long sizeBytes, long budgetBytes, long grantedBytes, long nanoTime) {
    Request previous = requests.get(sizeBytes);
    if (previous == null && requests.size() >= MAX_REQUEST_COUNT) {
      return false;
    }
    Request request = previous == null || grantedBytes > previous.grantedBytes()
        ? new Request(budgetBytes, grantedBytes, nanoTime, nanoTime)
        : new Request(budgetBytes, previous.grantedBytes(), previous.startNanos(), nanoTime);
    requests.put(sizeBytes, request);
    return nanoTime - request.startNanos() < UPLOAD_WAIT_NANOS;
  }

  /**
   * Returns the lowest request above {@code currentBytes}, so that one that cannot be granted hides no other. Without
   * one, returns the highest, which keeps the granted budget, or 0.
   */
  long selectBudgetBytes(long currentBytes, long nanoTime) {
    requests.values().removeIf(request -> nanoTime - request.renewalNanos() > LIFETIME_NANOS);
    return requests.values().stream().map(Request::budgetBytes).filter(bytes -> bytes > currentBytes)
        .min(Comparator.naturalOrder())
        .orElseGet(() -> requests.values().stream().mapToLong(Request::budgetBytes).max().orElse(0));
  }
}
