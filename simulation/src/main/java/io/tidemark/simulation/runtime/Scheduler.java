package io.tidemark.simulation.runtime;

import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The single thread and the true clock of a simulation. Events run in order of time, then of submission. */
public final class Scheduler {
  private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SeededRandom random;
  private long nowNanos;
  private long nextSequence;
  private long stepCount;
  private @Nullable Object currentThread;
  private @Nullable List<Runnable> deferredSubmissions;

  public Scheduler(long seed) {
    random = new SeededRandom(seed);
  }

  public SeededRandom getRandom() {
    return random;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the number of events that have run. */
  public long getStepCount() {
    return stepCount;
  }

  public void schedule(long delayNanos, Runnable action) {
    // The bound keeps a delay that means "never" from overflowing.
    events.add(new Event(nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 4), nextSequence++, action));
  }

  /** Runs the next event if it is due by {@code deadlineNanos}; otherwise moves the clock there and returns false. */
  public boolean runNextEvent(long deadlineNanos) {
    Event event = events.peek();
    if (event == null || event.timeNanos() > deadlineNanos) {
      nowNanos = Math.max(nowNanos, deadlineNanos);
      return false;
    }
    events.remove();
    nowNanos = event.timeNanos();
    stepCount++;
    event.action().run();
    return true;
  }

  boolean isCurrentThread(Object thread) {
    return currentThread == thread;
  }

  /** Runs a task as {@code thread}. What it submits to other threads goes to {@code submissions}, unless null. */
  void runAsThread(Object thread, @Nullable List<Runnable> submissions, Runnable task) {
    Object outerThread = currentThread;
    List<Runnable> outerSubmissions = deferredSubmissions;
    currentThread = thread;
    deferredSubmissions = submissions;
    try {
      task.run();
    } finally {
      currentThread = outerThread;
      deferredSubmissions = outerSubmissions;
    }
  }

  /** Runs {@code submission} now, or when the disk task that is running reports its completion. */
  void submit(Runnable submission) {
    if (deferredSubmissions == null) {
      submission.run();
    } else {
      deferredSubmissions.add(submission);
    }
  }
}
