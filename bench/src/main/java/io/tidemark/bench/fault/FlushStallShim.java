package io.tidemark.bench.fault;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Stalls the flushes of chosen processes through {@code flush-stall.c}, which they load with {@code LD_PRELOAD}. The
 * shim and this class share a memory-mapped control file with one slot per node. Thread-safe.
 */
public final class FlushStallShim {
  // The slot layout of flush-stall.c: the stalled process id or 0, then the number of blocked flushes.
  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final VarHandle FIELD = ValueLayout.JAVA_LONG.varHandle();

  private final Map<String, String> environment;
  private final MemorySegment control;
  private final int[] openStallCounts;

  /** Thrown if the shim cannot be built on this machine. */
  public static final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    UnavailableException(String reason) {
      super("flush_stall needs Linux and a C compiler named cc on PATH (apt install gcc), but " + reason);
    }
  }

  private FlushStallShim(Map<String, String> environment, MemorySegment control, int nodeCount) {
    this.environment = environment;
    this.control = control;
    openStallCounts = new int[nodeCount];
  }

  /** Compiles the shim into {@code directory}, for node ids from 1 to {@code nodeCount}. */
  public static FlushStallShim build(Path directory, int nodeCount) throws IOException, InterruptedException {
    if (!System.getProperty("os.name", "").equals("Linux")) {
      throw new UnavailableException("os.name is " + System.getProperty("os.name"));
    }
    Path library = directory.toAbsolutePath().resolve("flush-stall.so");
    if (library.toString().contains(" ") || library.toString().contains(":")) {
      throw new UnavailableException("LD_PRELOAD cannot name " + library + ", which contains a space or a colon");
    }
    compile(library);
    Path controlFile = library.resolveSibling("flush-stall.control");
    Files.write(controlFile, new byte[nodeCount * SLOT_BYTES]);
    String preload = library + Optional.ofNullable(System.getenv("LD_PRELOAD")).map(other -> ":" + other).orElse("");
    try (FileChannel channel = FileChannel.open(controlFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return new FlushStallShim(Map.of("LD_PRELOAD", preload, "TIDEMARK_STALL_CONTROL", controlFile.toString()),
          channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), Arena.ofAuto()), nodeCount);
    }
  }

  /** Returns the variables with which a process must start to load the shim. */
  public Map<String, String> getEnvironment() {
    return environment;
  }

  /** Blocks the flushes of a node's process until each call of this method has its {@link #endStall}. */
  public synchronized void beginStall(int nodeId, long pid) {
    openStallCounts[nodeId - 1]++;
    FIELD.setVolatile(control, getSlotOffset(nodeId), pid);
  }

  public synchronized void endStall(int nodeId) {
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
          "-ldl").redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new UnavailableException("cc did not start: " + e.getMessage());
    }
    String output = new String(compiler.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (compiler.waitFor() != 0) {
      throw new UnavailableException("cc failed: " + output.strip());
    }
  }
}
