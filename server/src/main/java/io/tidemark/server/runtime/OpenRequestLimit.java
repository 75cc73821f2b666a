package io.tidemark.server.runtime;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bounds the unanswered queries and commands of all clients of a node, each of which holds heap. Thread-safe. */
public final class OpenRequestLimit {
  /** A connection may always have this many, so that a flood on others does not stop it. */
  private static final int MIN_COUNT_PER_CONNECTION = 8;

  private final long maxCount;
  private final AtomicLong totalCount = new AtomicLong();

  OpenRequestLimit(long maxCount) {
    this.maxCount = maxCount;
  }

  public Account openAccount() {
    return new Account();
  }

  /** The requests of one connection. */
  public final class Account {
    private int openCount;

    /** Returns a responder that counts the request until it is answered, or null if the request must be refused. */
    public synchronized @Nullable Responder admitRequest(Responder responder) {
      if (openCount >= MIN_COUNT_PER_CONNECTION && totalCount.get() >= maxCount) {
        return null;
      }
      openCount++;
      totalCount.incrementAndGet();
      AtomicBoolean isAnswered = new AtomicBoolean();
      return (response, payload) -> {
        if (!isAnswered.getAndSet(true)) {
          releaseRequests(1);
        }
        responder.respond(response, payload);
      };
    }

    /** Releases the requests that are still open, since some are never answered once their connection has closed. */
    public void close() {
      releaseRequests(Integer.MAX_VALUE);
    }

    private synchronized void releaseRequests(int count) {
      int releasedCount = Math.min(count, openCount);
      openCount -= releasedCount;
      totalCount.addAndGet(-releasedCount);
    }
  }
}
