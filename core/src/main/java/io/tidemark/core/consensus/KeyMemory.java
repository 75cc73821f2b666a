package io.tidemark.core.consensus;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Divides a node's heap for key conditions among the logs that it leads. A table may use whatever is free, and may
 * always grow to its share. Those above their share then give the excess back. Thread-safe.
 */
public final class KeyMemory {
  private final long limitBytes;
  private final Set<Account> accounts = new LinkedHashSet<>();
  private long usedBytes;

  public KeyMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** {@code requestShrink} must only queue a task for the table's owner. It is called on any thread, under a lock. */
  public synchronized Account openAccount(Runnable requestShrink) {
    Account account = new Account(requestShrink);
    accounts.add(account);
    return account;
  }

  /** Tables below a quarter of an equal part are left out, so that many small ones do not limit a few large ones. */
  private long computeShareBytes() {
    long smallBytes = limitBytes / 4 / Math.max(1, accounts.size());
    long largeCount = accounts.stream().filter(account -> account.sizeBytes > smallBytes).count();
    return (limitBytes - limitBytes / 4) / Math.max(1, largeCount);
  }

  /** The memory of one table. */
  public final class Account {
    private final Runnable requestShrink;
    private long sizeBytes;
    private volatile boolean isShrinkRequested;

    private Account(Runnable requestShrink) {
      this.requestShrink = requestShrink;
    }

    /** Returns whether the table may grow by {@code addedBytes}. With 0, false means that it must shrink. */
    public boolean hasRoom(long addedBytes) {
      synchronized (KeyMemory.this) {
        return addedBytes <= limitBytes - usedBytes || sizeBytes + addedBytes <= computeShareBytes();
      }
    }

    /** Returns whether the table is so far above its share that dropping its oldest keys cannot help. */
    public boolean exceedsTwiceTheShare() {
      synchronized (KeyMemory.this) {
        return usedBytes > limitBytes && sizeBytes / 2 > computeShareBytes();
      }
    }

    /** Returns whether another table has asked for memory since the last call. */
    public boolean takeShrinkRequest() {
      if (!isShrinkRequested) {
        return false;
      }
      isShrinkRequested = false;
      return true;
    }

    /** {@code deltaBytes} may be negative. */
    public void addBytes(long deltaBytes) {
      synchronized (KeyMemory.this) {
        sizeBytes += deltaBytes;
        usedBytes += deltaBytes;
        if (deltaBytes > 0 && usedBytes > limitBytes) {
          long shareBytes = computeShareBytes();
          for (Account other : accounts) {
            if (other != this && other.sizeBytes > shareBytes && !other.isShrinkRequested) {
              other.isShrinkRequested = true;
              other.requestShrink.run();
            }
          }
        }
      }
    }

    public void close() {
      synchronized (KeyMemory.this) {
        addBytes(-sizeBytes);
        accounts.remove(this);
      }
    }
  }
}
