package io.tidemark.bench.fault;

/** A cleanup that runs at most once: when it is closed, or when the JVM exits first, as on Ctrl-C. Thread-safe. */
public final class ExitAction implements AutoCloseable {
  private final Runnable action;
  private final Thread hook = new Thread(this::runOnce, "cleanup");
  private boolean done;

  public ExitAction(Runnable action) {
    this.action = action;
  }

  /** Makes the JVM run the action on exit, and returns this object. */
  public ExitAction register() {
    Runtime.getRuntime().addShutdownHook(hook);
    return this;
  }

  /** Prevents the action from running. */
  public synchronized void cancel() {
    done = true;
  }

  @Override
  public void close() {
    runOnce();
  }

  /** The lock keeps the JVM from halting while another thread is still in the action. */
  private synchronized void runOnce() {
    if (!done) {
      done = true;
      action.run();
    }
  }
}
