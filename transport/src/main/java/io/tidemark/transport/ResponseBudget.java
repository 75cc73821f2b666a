package io.tidemark.transport;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The memory of the responses that all clients of a node have left unread. A response is allocated before its size is
 * known, so it cannot wait for memory. Above the capacity, the connections that have read nothing for the longest time
 * are closed instead. Thread-safe.
 */
public final class ResponseBudget {
  private final long capacityBytes;
  private final LongSupplier getReservedBytes;
  /** The accounts that hold memory, in the order of their last progress. */
  private final Set<Account> holders = new LinkedHashSet<>();
  private long usedBytes;

  /** {@code getReservedBytes} is what other quotas have granted for records, which the same queues hold. */
  public ResponseBudget(long capacityBytes, LongSupplier getReservedBytes) {
    this.capacityBytes = capacityBytes;
    this.getReservedBytes = getReservedBytes;
  }

  /** {@code closeConnection} may be called on any thread. */
  public Account openAccount(Runnable closeConnection) {
    return new Account(closeConnection);
  }

  private List<Account> evictHolders() {
    List<Account> evicted = new ArrayList<>();
    long limitBytes = usedBytes > capacityBytes ? capacityBytes + getReservedBytes.getAsLong() : capacityBytes;
    while (usedBytes > limitBytes) {
      Account account = holders.iterator().next();
      account.close();
      evicted.add(account);
    }
    return evicted;
  }

  /** The share of one connection. Only one thread at a time may update it. */
  public final class Account {
    private final Runnable closeConnection;
    private volatile long heldBytes;
    private long lastWrittenBytes;
    private boolean closed;

    private Account(Runnable closeConnection) {
      this.closeConnection = closeConnection;
    }

    /** Returns the size of the last update, or 0 after {@link #close}. */
    public long getHeldBytes() {
      return heldBytes;
    }

    /** Records the memory that the connection's queue holds, and the total that its socket has accepted. */
    public void updateUsage(long newHeldBytes, long writtenBytes) {
      if (newHeldBytes == 0 && heldBytes == 0) {
        return;
      }
      List<Account> evicted;
      synchronized (ResponseBudget.this) {
        if (closed) {
          return;
        }
        usedBytes += newHeldBytes - heldBytes;
        heldBytes = newHeldBytes;
        if (newHeldBytes == 0 || writtenBytes != lastWrittenBytes) {
          holders.remove(this);
        }
        lastWrittenBytes = writtenBytes;
        if (newHeldBytes > 0) {
          holders.add(this);
        }
        evicted = evictHolders();
      }
      evicted.forEach(account -> account.closeConnection.run());
    }

    /** Returns the memory, and ignores later updates. */
    public void close() {
      synchronized (ResponseBudget.this) {
        closed = true;
        holders.remove(this);
        usedBytes -= heldBytes;
        heldBytes = 0;
      }
    }
  }
}
