package io.tidemark.bench.fault;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Stalls the flushes of chosen processes through {@code flush-stall.c}, which they load with {@code LD_PRELOAD}. The
 * shim and this class share a memory-mapped control file with one slot per node. Thread-safe.
 */
public final class FlushStallShim {
  /** The number of slots of a shim for an existing cluster. */
  public static final int MAX_NODE_ID = 1_024;

  // The slot layout of flush-stall.c: the stalled process id or 0, the number of blocked flushes, the controller's id
  // and the number of its heartbeats.
  private static final int SLOT_BYTES = 4 * Long.BYTES;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);
  private static final String LIBRARY_FILE = "flush-stall.so";
  private static final String CONTROL_FILE = "flush-stall.control";
  private static final VarHandle FIELD = ValueLayout.JAVA_LONG.varHandle();

  private final Path controlFile;
  private final MemorySegment control;
  private final int[] openStallCounts;

  /** Thrown if the shim cannot be built on this machine. */
  public static final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    UnavailableException(String reason) {
      super("flush_stall needs Linux and a C compiler named cc on PATH (apt install gcc), but " + reason);
    }
  }

  private FlushStallShim(Path controlFile, FileChannel channel, int slotCount) throws IOException {
    this.controlFile = controlFile;
    control = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) slotCount * SLOT_BYTES, Arena.ofAuto());
    openStallCounts = new int[slotCount];
  }

  /** Compiles the shim into {@code directory} unless it is there, for node ids from 1 to {@code nodeCount}. */
  public static FlushStallShim build(Path directory, int nodeCount) throws IOException, InterruptedException {
    if (!System.getProperty("os.name", "").equals("Linux")) {
      throw new UnavailableException("os.name is " + System.getProperty("os.name"));
    }
    Path library = directory.toRealPath().resolve(LIBRARY_FILE);
    if (library.toString().contains(" ") || library.toString().contains(":")) {
      throw new UnavailableException("LD_PRELOAD cannot name " + library + ", which contains a space or a colon");
    }
    Path controlFile = library.resolveSibling(CONTROL_FILE);
    try (FileChannel channel = FileChannel.open(controlFile, StandardOpenOption.CREATE, StandardOpenOption.READ,
        StandardOpenOption.WRITE); FileLock _ = channel.lock()) {
      if (!Files.exists(library)) {
        compile(library);
      }
      return new FlushStallShim(controlFile, channel, nodeCount);
    }
  }

  /** Opens the shim that {@link #build} has left in {@code directory}. */
  static FlushStallShim open(Path directory) throws IOException {
    Path controlFile = directory.resolve(CONTROL_FILE);
    if (!Files.exists(controlFile)) {
      throw new IllegalArgumentException(directory + " holds no shim; create it with 'tidemark stall-shim', and start "
          + "the nodes with the variables that it prints");
    }
    try (FileChannel channel = FileChannel.open(controlFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return new FlushStallShim(controlFile.toRealPath(), channel, (int) (channel.size() / SLOT_BYTES));
    }
  }

  /** Returns the variables with which a process must start to load the shim. */
  public Map<String, String> getEnvironment() {
    String inherited = Optional.ofNullable(System.getenv("LD_PRELOAD")).map(other -> ":" + other).orElse("");
    return Map.of("LD_PRELOAD", controlFile.resolveSibling(LIBRARY_FILE) + inherited, "TIDEMARK_STALL_CONTROL",
        controlFile.toString());
  }

  /** Returns false also if the process has exited or belongs to another user. */
  boolean isLoadedBy(long pid) {
    try {
      return new String(Files.readAllBytes(Path.of("/proc/" + pid + "/maps")), StandardCharsets.UTF_8)
          .contains(" " + controlFile + "\n");
    } catch (IOException _) {
      return false;
    }
  }

  /** Blocks the flushes of a node's process until all of its stalls have ended, or this process stops running. */
  FaultInjector.Stall stallFlushes(int nodeId, long pid) {
    long initialCount = getBlockedFlushCount(nodeId);
    beginStall(nodeId, pid);
    Thread heartbeat = Thread.ofPlatform().daemon().name("stall-heartbeat").start(() -> sendHeartbeats(nodeId));
    return () -> {
      heartbeat.interrupt();
      // A stall that the node has ended after a heartbeat timeout has an unknown duration, and does not count.
      boolean wasActive = (long) FIELD.getVolatile(control, getSlotOffset(nodeId)) != 0;
      endStall(nodeId);
      return wasActive && getBlockedFlushCount(nodeId) > initialCount;
    };
  }

  private void sendHeartbeats(int nodeId) {
    while (!Thread.currentThread().isInterrupted()) {
      FIELD.getAndAdd(control, getSlotOffset(nodeId) + 3 * Long.BYTES, 1L);
      LockSupport.parkNanos(HEARTBEAT_INTERVAL.toNanos());
    }
  }

  private synchronized void beginStall(int nodeId, long pid) {
    openStallCounts[nodeId - 1]++;
    FIELD.setVolatile(control, getSlotOffset(nodeId) + 2 * Long.BYTES, ProcessHandle.current().pid());
    FIELD.setVolatile(control, getSlotOffset(nodeId), pid);
  }

  private synchronized void endStall(int nodeId) {
    if (--openStallCounts[nodeId - 1] == 0) {
      FIELD.setVolatile(control, getSlotOffset(nodeId), 0L);
    }
  }

  /** Returns how many flushes of the node have been blocked so far, as counted inside its process. */
  public long getBlockedFlushCount(int nodeId) {
    return (long) FIELD.getVolatile(control, getSlotOffset(nodeId) + Long.BYTES);
  }

  private static long getSlotOffset(int nodeId) {
    return (nodeId - 1L) * SLOT_BYTES;
  }

  private static void compile(Path library) throws IOException, InterruptedException {
    Path source = library.resolveSibling("flush-stall.c");
    try (InputStream resource = Objects.requireNonNull(FlushStallShim.class.getResourceAsStream("flush-stall.c"))) {
      Files.write(source, resource.readAllBytes());
    }
    Process compiler;
    try {
      compiler = new ProcessBuilder("cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString(),
          "-ldl", "-pthread").redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new UnavailableException("cc did not start: " + e.getMessage());
    }
    String output = new String(compiler.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (compiler.waitFor() != 0) {
      throw new UnavailableException("cc failed: " + output.strip());
    }
  }
}
