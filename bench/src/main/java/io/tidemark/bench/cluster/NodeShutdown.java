package io.tidemark.bench.cluster;

import io.tidemark.protocol.Units;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Sends signals to nodes and read proxies, and waits for them to exit. */
final class NodeShutdown {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(25);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private NodeShutdown() {}

  /** Sends SIGTERM to all nodes at once, and SIGKILL to those that have not exited in time. */
  static void stopNodes(List<? extends LocalProcess> nodes) throws IOException {
    Map<LocalProcess, ProcessHandle> processes = new LinkedHashMap<>();
    for (LocalProcess node : nodes) {
      Optional<ProcessHandle> process = node.findProcess();
      if (process.isPresent()) {
        processes.put(node, process.get());
        // A paused process would not handle SIGTERM.
        sendSignal(process.get(), "CONT");
        process.get().destroy();
      }
    }
    long deadlineNanos = System.nanoTime() + TERMINATION_TIMEOUT.toNanos();
    for (Map.Entry<LocalProcess, ProcessHandle> entry : processes.entrySet()) {
      if (!waitForExit(entry.getKey(), entry.getValue(), deadlineNanos)) {
        killNode(entry.getKey());
      }
    }
  }

  static void killNode(LocalProcess node) throws IOException {
    Optional<ProcessHandle> process = node.findProcess();
    process.ifPresent(ProcessHandle::destroyForcibly);
    if (process.isPresent() && !waitForExit(node, process.get(), System.nanoTime() + KILL_TIMEOUT.toNanos())) {
      throw new IOException(node.getName() + " still runs " + Units.formatDuration(KILL_TIMEOUT)
          + " after SIGKILL; it may be blocked on a stalled disk");
    }
  }

  /** Sends a signal for which the JDK has no method. */
  static void sendSignal(ProcessHandle process, String signal) throws IOException {
    Process shell = new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.pid()).start();
    if (shell.onExit().join().exitValue() != 0 && process.isAlive()) {
      throw new IOException("cannot send SIG" + signal + " to process " + process.pid() + ": "
          + new String(shell.getErrorStream().readAllBytes(), StandardCharsets.UTF_8).strip());
    }
  }

  private static boolean waitForExit(LocalProcess node, ProcessHandle process, long deadlineNanos) throws IOException {
    while (node.findProcess().isPresent() || holdsFiles(process)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  /**
   * On Linux a process loses its command line as soon as its first thread starts to exit, but it holds its ports and
   * the lock of its data directory until it is a zombie with one thread. Nothing may ever reap that zombie.
   */
  private static boolean holdsFiles(ProcessHandle process) {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"));
      return process.isAlive() && !status.containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException _) {
      return false;
    }
  }
}
