package io.tidemark.faulttests.run;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** An ext4 file system in an image file, on which a power loss can be caused. Needs Linux and root. */
final class LoopDisk {
  private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
  private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;
  private static final int O_RDONLY = 0;
  private static final Duration UNMOUNT_TIMEOUT = Duration.ofSeconds(10);

  private final Path image;
  private final Path mountPoint;

  /** Creates and mounts the file system in a new {@code directory}. */
  LoopDisk(Path directory, long sizeBytes) throws IOException {
    mountPoint = Files.createDirectories(directory.resolve("mount")).toRealPath();
    image = mountPoint.resolveSibling("disk.img");
    try (RandomAccessFile file = new RandomAccessFile(image.toFile(), "rw")) {
      file.setLength(sizeBytes);
    }
    runCommand("mkfs.ext4", "-q", "-b", "4096", image.toString());
    mount();
  }

  Path getMountPoint() {
    return mountPoint;
  }

  /** Makes everything that was written so far durable. */
  void flush() throws IOException {
    runCommand("sync", "--file-system", mountPoint.toString());
  }

  /** Stops all further writes, including those of the journal. What was not flushed is lost at {@link #remount}. */
  void shutDown() throws IOException {
    // The ioctl shuts down whichever file system holds the path, so the path must be proved to be on this image.
    String device = runCommand("findmnt", "--noheadings", "--output", "SOURCE", "--mountpoint", mountPoint.toString());
    if (!device.matches("/dev/loop\\d+") || !Files
        .readString(Path.of("/sys/block", device.substring("/dev/".length()), "loop/backing_file")).strip()
        .equals(image.toString())) {
      throw new IOException(mountPoint + " is on " + device + ", expected a loop device backed by " + image);
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = callLibc("open", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS,
          ValueLayout.JAVA_INT), 2, arena.allocateFrom(mountPoint.toString()), O_RDONLY);
      try {
        callLibc("ioctl", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG,
            ValueLayout.ADDRESS), 2, descriptor, EXT4_IOC_SHUTDOWN,
            arena.allocateFrom(ValueLayout.JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH));
      } finally {
        callLibc("close", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT), -1, descriptor);
      }
    }
  }

  /** The kernel closes the files of a killed process's io_uring in the background, and the mount is busy until then. */
  void remount() throws IOException {
    long deadlineNanos = System.nanoTime() + UNMOUNT_TIMEOUT.toNanos();
    while (true) {
      try {
        runCommand("umount", mountPoint.toString());
        break;
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
    }
    mount();
  }

  /** Unmounts the file system. The kernel frees the loop device once no process uses it. */
  void detach() throws IOException {
    runCommand("umount", "--lazy", mountPoint.toString());
  }

  static String runCommand(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(String.join(" ", command) + " exited with code " + exitCode + ": " + output);
    }
    return output;
  }

  private void mount() throws IOException {
    runCommand("mount", "-o", "loop", image.toString(), mountPoint.toString());
  }

  /** {@code firstVariadicIndex} is -1 for a function with fixed parameters. */
  @SuppressWarnings("restricted")
  private int callLibc(String name, FunctionDescriptor signature, int firstVariadicIndex, Object... arguments)
      throws IOException {
    Linker linker = Linker.nativeLinker();
    MemorySegment symbol = linker.defaultLookup().findOrThrow(name);
    MethodHandle function = firstVariadicIndex < 0
        ? linker.downcallHandle(symbol, signature)
        : linker.downcallHandle(symbol, signature, Linker.Option.firstVariadicArg(firstVariadicIndex));
    int result;
    try {
      result = (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IOException("cannot call " + name, e);
    }
    if (result < 0) {
      throw new IOException(name + " on " + mountPoint + " returned " + result);
    }
    return result;
  }
}
