package io.tidemark.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all clients of a node may hold for one purpose. Reservations are granted in the order of their
 * requests. Small and large ones have half of the capacity each, so that neither kind waits behind the other, and one
 * reservation may exceed its half. While any waits or overdraws, holders that make no progress are told to give up.
 * Thread-safe.
 */
public final class MemoryQuota {
  /** The number of consecutive checks without progress, one second apart, after which a holder is stalled. */
  public static final int STALL_CHECK_COUNT = 10;
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SMALL_BYTES = 2 << 20;

  /** A buffer that several reservations may refer to. Equal values denote the same memory. */
  public record SharedBuffer(Object owner, long id, int sizeBytes) {}

  private static final class SizeClass {
    private final Set<Reservation> waiters = new LinkedHashSet<>();
    private final Set<Reservation> watchedHolders = new LinkedHashSet<>();
    /** The number of reservations that refer to each buffer. */
    private final Map<SharedBuffer, Integer> referenceCounts = new HashMap<>();
    private long usedBytes;
    /** Whether memory beyond the capacity was taken since the last check for stalled holders. */
    private boolean wasOverdrawn;
  }

  private final long classCapacityBytes;
  private final EventLoop timerLoop;
  private final int stallCheckCount;
  private final SizeClass small = new SizeClass();
  private final SizeClass large = new SizeClass();
  private final AtomicLong unreservedBytes = new AtomicLong();
  /** The sizes of the shared buffers, once for each reference but the first. */
  private long duplicateBytes;
  private boolean checkScheduled;

  /** {@code timerLoop} runs the checks for stalled holders. */
  public MemoryQuota(long capacityBytes, EventLoop timerLoop) {
    this(capacityBytes, timerLoop, STALL_CHECK_COUNT);
  }

  /** Creates a quota whose holders are stalled after {@code stallCheckCount} seconds without progress. */
  public MemoryQuota(long capacityBytes, EventLoop timerLoop, int stallCheckCount) {
    this.stallCheckCount = stallCheckCount;
    classCapacityBytes = capacityBytes / 2;
    this.timerLoop = timerLoop;
  }

  /** Returns a reservation that is granted, or waits until there is room. The caller closes it in either case. */
  public synchronized Reservation reserve(long sizeBytes) {
    Reservation reservation = new Reservation(sizeBytes);
    SizeClass sizeClass = reservation.sizeClass;
    if (sizeClass.waiters.isEmpty() && sizeClass.usedBytes < classCapacityBytes) {
      sizeClass.usedBytes += sizeBytes;
      reservation.granted.complete(null);
    } else {
      sizeClass.waiters.add(reservation);
      scheduleCheck();
    }
    return reservation;
  }

  /** Counts memory that is allocated already. Returns null, and counts nothing, at twice the capacity. */
  public synchronized @Nullable Reservation tryOverdraw(long sizeBytes) {
    Reservation reservation = new Reservation(sizeBytes);
    if (reservation.sizeClass.usedBytes >= classCapacityBytes) {
      reservation.sizeClass.wasOverdrawn = true;
      scheduleCheck();
    }
    // The caller may still hold the reservation under which it allocated these bytes.
    if ((reservation.sizeClass.usedBytes - sizeBytes) / 2 >= classCapacityBytes) {
      return null;
    }
    reservation.sizeClass.usedBytes += sizeBytes;
    reservation.granted.complete(null);
    return reservation;
  }

  /** Counts buffers of frames that have no reservation yet. */
  public void addUnreservedBytes(long deltaBytes) {
    unreservedBytes.addAndGet(deltaBytes);
  }

  /** Returns whether the buffers without a reservation are within the capacity. */
  public boolean hasUnreservedRoom() {
    return unreservedBytes.get() / 2 < classCapacityBytes;
  }

  /** Returns whether a small reservation would have to wait. */
  public synchronized boolean isExhausted() {
    return small.usedBytes >= classCapacityBytes;
  }

  /** Returns whether half of the capacity for small or for large reservations is used, so that none should be idle. */
  public synchronized boolean isUnderPressure() {
    return Math.max(small.usedBytes, large.usedBytes) > classCapacityBytes / 2;
  }

  /** Returns whether any reservation waits. */
  public synchronized boolean hasWaiters() {
    return !small.waiters.isEmpty() || !large.waiters.isEmpty();
  }

  /** Returns the total size of the granted reservations. */
  public synchronized long getUsedBytes() {
    return small.usedBytes + large.usedBytes;
  }

  /** Like {@link #getUsedBytes}, but counts a shared buffer once for each reservation that refers to it. */
  public synchronized long getReferencedBytes() {
    return getUsedBytes() + duplicateBytes;
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      timerLoop.schedule(CHECK_INTERVAL_NANOS, () -> findStalledHolders().forEach(Runnable::run));
    }
  }

  private synchronized List<Runnable> findStalledHolders() {
    checkScheduled = false;
    List<Runnable> actions = new ArrayList<>();
    for (SizeClass sizeClass : List.of(small, large)) {
      if (!sizeClass.waiters.isEmpty() || sizeClass.wasOverdrawn) {
        sizeClass.wasOverdrawn = false;
        scheduleCheck();
        sizeClass.watchedHolders.stream().filter(Reservation::checkStalled)
            .forEach(holder -> actions.add(holder.onStalled));
      }
    }
    return actions;
  }

  /** A share of the quota, or a request for one. */
  public final class Reservation implements AutoCloseable {
    private final SizeClass sizeClass;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();
    private long sizeBytes;
    private List<SharedBuffer> sharedBuffers = List.of();
    private boolean closed;
    private LongSupplier getProgress = () -> 0;
    private Runnable onStalled = () -> {};
    private long lastProgress;
    private int idleCheckCount;

    private Reservation(long sizeBytes) {
      this.sizeBytes = sizeBytes;
      sizeClass = sizeBytes <= MAX_SMALL_BYTES ? small : large;
    }

    /** Returns whether the memory may be used. */
    public boolean isGranted() {
      return granted.isDone();
    }

    /** Runs {@code action} now or on the thread that makes room. It may still run after {@link #close}. */
    public void runWhenGranted(Runnable action) {
      granted.thenRun(action);
    }

    /** Returns the size that was requested or last set, or 0 once granted memory has been returned. */
    public long getSizeBytes() {
      synchronized (MemoryQuota.this) {
        return sizeBytes;
      }
    }

    /**
     * Runs {@code stallAction} if {@code progress} stops increasing while others wait. Both are called on the
     * quota's loop. Call it once the reservation is granted.
     */
    public void watchProgress(LongSupplier progress, Runnable stallAction) {
      synchronized (MemoryQuota.this) {
        if (!closed) {
          getProgress = progress;
          onStalled = stallAction;
          // The first check takes the first sample, which can cost a system call.
          lastProgress = Long.MAX_VALUE;
          idleCheckCount = 0;
          sizeClass.watchedHolders.add(this);
        }
      }
    }

    /** Corrects the estimate of a granted reservation, without waiting. */
    public void resize(long newSizeBytes) {
      List<Reservation> successors;
      synchronized (MemoryQuota.this) {
        if (closed) {
          return;
        }
        successors = changeSize(newSizeBytes);
      }
      successors.forEach(successor -> successor.granted.complete(null));
    }

    /**
     * Makes a granted reservation also cover {@code buffers}, without waiting. Each is counted once, until the last
     * reservation that refers to it is closed. Call it at most once.
     */
    public void shareBuffers(List<SharedBuffer> buffers) {
      synchronized (MemoryQuota.this) {
        if (!closed) {
          sharedBuffers = buffers;
          countReferences(1);
        }
      }
    }

    /** Takes over a reference to {@code buffer}, and returns a view whose last release closes this reservation. */
    public ByteBuf attachTo(ByteBuf buffer, Runnable onReleased) {
      return new CompositeByteBuf(buffer.alloc(), buffer.isDirect(), 1, buffer) {
        @Override
        protected void deallocate() {
          super.deallocate();
          close();
          onReleased.run();
        }
      };
    }

    /** Returns the memory, or stops waiting for it. Later calls do nothing. */
    @Override
    public void close() {
      List<Reservation> successors;
      synchronized (MemoryQuota.this) {
        boolean holdsMemory = !closed && !sizeClass.waiters.remove(this);
        closed = true;
        countReferences(-1);
        sharedBuffers = List.of();
        sizeClass.watchedHolders.remove(this);
        successors = holdsMemory ? changeSize(0) : List.of();
      }
      successors.forEach(successor -> successor.granted.complete(null));
    }

    private void countReferences(int change) {
      for (SharedBuffer buffer : sharedBuffers) {
        Integer count =
            sizeClass.referenceCounts.merge(buffer, change, (old, added) -> old + added == 0 ? null : old + added);
        if (count == null || count == change) {
          sizeClass.usedBytes += (long) change * buffer.sizeBytes();
        } else {
          duplicateBytes += (long) change * buffer.sizeBytes();
        }
      }
    }

    /** Returns the waiters that now hold memory. They are notified outside the lock. */
    private List<Reservation> changeSize(long newSizeBytes) {
      long usedBytes = sizeClass.usedBytes + newSizeBytes - sizeBytes;
      sizeBytes = newSizeBytes;
      List<Reservation> successors = new ArrayList<>();
      for (var waiters = sizeClass.waiters.iterator(); waiters.hasNext() && usedBytes < classCapacityBytes;) {
        Reservation waiter = waiters.next();
        waiters.remove();
        usedBytes += waiter.sizeBytes;
        successors.add(waiter);
      }
      sizeClass.usedBytes = usedBytes;
      return successors;
    }

    private boolean checkStalled() {
      long progress = getProgress.getAsLong();
      idleCheckCount = progress > lastProgress ? 0 : idleCheckCount + 1;
      lastProgress = progress;
      return idleCheckCount >= stallCheckCount;
    }
  }
}
