package io.tidemark.storage.fs;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Durable writes through one io_uring of Linux 5.12 or later. The event loop calls {@link #completeWrites} whenever
 * {@link #getDescriptor} is readable. Constants and offsets are those of {@code linux/io_uring.h}.
 */
@SuppressWarnings("restricted")
public final class IoUring implements AsyncWriter, AutoCloseable {
  static final int MAX_WRITE_COUNT = 64;

  private static final Path ERROR_SUBJECT = Path.of("io_uring");
  private static final VarHandle INT = JAVA_INT.varHandle();

  private static final int SYS_IO_URING_SETUP = 425;
  private static final int SYS_IO_URING_ENTER = 426;
  private static final int SYS_IO_URING_REGISTER = 427;
  private static final int IORING_REGISTER_FILES = 2;
  private static final int IORING_UNREGISTER_FILES = 3;
  private static final int IORING_FEAT_NATIVE_WORKERS = 1 << 9;
  private static final long IORING_OFF_SQES = 0x10000000;
  private static final byte IORING_OP_WRITE = 23;
  private static final int RWF_DSYNC = 2;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED = 1;

  // struct io_uring_params. Its fields from PARAMS_SQ_TAIL on hold offsets into the rings.
  private static final int PARAMS_BYTES = 120;
  private static final int PARAMS_CQ_ENTRIES = 4;
  private static final int PARAMS_FEATURES = 20;
  private static final int PARAMS_SQ_TAIL = 44;
  private static final int PARAMS_SQ_ARRAY = 64;
  private static final int PARAMS_CQ_HEAD = 80;
  private static final int PARAMS_CQ_TAIL = 84;
  private static final int PARAMS_CQES = 100;

  // struct io_uring_sqe, which begins with the opcode, and struct io_uring_cqe, which begins with the user data.
  private static final int SQE_BYTES = 64;
  private static final int SQE_FD = 4;
  private static final int SQE_OFF = 8;
  private static final int SQE_ADDR = 16;
  private static final int SQE_LEN = 24;
  private static final int SQE_RW_FLAGS = 28;
  private static final int SQE_USER_DATA = 32;
  private static final int CQE_BYTES = 16;
  private static final int CQE_RES = 8;

  private record Write(RealFileHandle file, ByteBuffer source, long position,
      Consumer<@Nullable IOException> onDone) {}

  private final Executor eventLoop;
  private final long descriptor;
  private final MemorySegment parameters = Arena.ofAuto().allocate(PARAMS_BYTES, Long.BYTES);
  private final Map<Long, Write> writesById = new HashMap<>();
  private MemorySegment rings = MemorySegment.NULL;
  private MemorySegment submissions = MemorySegment.NULL;
  private long nextWriteId;

  /**
   * @param lock the lock of the data directory. A write can outlast a killed process, so the ring holds this lock until
   *        its last write has ended, and no later process can write the same block first
   * @throws IOException if the kernel lacks or forbids io_uring
   */
  IoUring(RealFileHandle lock, Executor eventLoop) throws IOException {
    this.eventLoop = eventLoop;
    descriptor = Libc.SYSCALL
        .checkResult(Libc.SYSCALL.call(SYS_IO_URING_SETUP, MAX_WRITE_COUNT, parameters.address(), 0), ERROR_SUBJECT);
    try (Arena arena = Arena.ofConfined()) {
      if ((getParameter(PARAMS_FEATURES) & IORING_FEAT_NATIVE_WORKERS) == 0) {
        throw new IOException("io_uring needs Linux 5.12 or later");
      }
      rings = mapMemory(0, Math.max(getParameter(PARAMS_SQ_ARRAY) + MAX_WRITE_COUNT * Integer.BYTES,
          getParameter(PARAMS_CQES) + getParameter(PARAMS_CQ_ENTRIES) * CQE_BYTES));
      submissions = mapMemory(IORING_OFF_SQES, MAX_WRITE_COUNT * SQE_BYTES);
      for (int index = 0; index < MAX_WRITE_COUNT; index++) {
        rings.set(JAVA_INT, getParameter(PARAMS_SQ_ARRAY) + (long) index * Integer.BYTES, index);
      }
      long lockAddress = arena.allocateFrom(JAVA_INT, lock.getDescriptor()).address();
      Libc.SYSCALL.checkResult(
          Libc.SYSCALL.call(SYS_IO_URING_REGISTER, descriptor, IORING_REGISTER_FILES, lockAddress, 1, 0),
          ERROR_SUBJECT);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public int getDescriptor() {
    return (int) descriptor;
  }

  @Override
  public boolean hasCapacity() {
    return writesById.size() < MAX_WRITE_COUNT;
  }

  @Override
  public void writeDurably(FileHandle file, ByteBuffer source, long position, Consumer<@Nullable IOException> onDone) {
    submitWrite(new Write((RealFileHandle) file, source, position, onDone));
  }

  /** Reports the writes that have ended. */
  public void completeWrites() {
    long headOffset = getParameter(PARAMS_CQ_HEAD);
    int head = rings.get(JAVA_INT, headOffset);
    while (head != (int) INT.getAcquire(rings, (long) getParameter(PARAMS_CQ_TAIL))) {
      long entryOffset = getParameter(PARAMS_CQES) + (long) (head & (getParameter(PARAMS_CQ_ENTRIES) - 1)) * CQE_BYTES;
      Write write = Objects.requireNonNull(writesById.remove(rings.get(JAVA_LONG, entryOffset)));
      int result = rings.get(JAVA_INT, entryOffset + CQE_RES);
      INT.setRelease(rings, headOffset, ++head);
      continueWrite(write, result);
    }
  }

  /** Call it once the event loop has stopped. */
  @Override
  public void close() {
    if (writesById.isEmpty()) {
      // The kernel frees a closed ring in the background, which would delay the release of the lock.
      Libc.SYSCALL.call(SYS_IO_URING_REGISTER, descriptor, IORING_UNREGISTER_FILES, 0);
    }
    Libc.MUNMAP.call(rings.address(), rings.byteSize(), 0, 0);
    Libc.MUNMAP.call(submissions.address(), submissions.byteSize(), 0, 0);
    rings = MemorySegment.NULL;
    submissions = MemorySegment.NULL;
    Libc.CLOSE.call(descriptor, 0, 0, 0);
  }

  private void submitWrite(Write write) {
    long tailOffset = getParameter(PARAMS_SQ_TAIL);
    int tail = rings.get(JAVA_INT, tailOffset);
    MemorySegment entry = submissions.asSlice((long) (tail & (MAX_WRITE_COUNT - 1)) * SQE_BYTES, SQE_BYTES);
    entry.set(JAVA_BYTE, 0, IORING_OP_WRITE);
    entry.set(JAVA_INT, SQE_FD, write.file().getDescriptor());
    entry.set(JAVA_LONG, SQE_OFF, write.position());
    entry.set(JAVA_LONG, SQE_ADDR, MemorySegment.ofBuffer(write.source()).address());
    entry.set(JAVA_INT, SQE_LEN, write.source().remaining());
    entry.set(JAVA_INT, SQE_RW_FLAGS, RWF_DSYNC);
    entry.set(JAVA_LONG, SQE_USER_DATA, nextWriteId);
    INT.setRelease(rings, tailOffset, tail + 1);
    long result = Libc.SYSCALL.call(SYS_IO_URING_ENTER, descriptor, 1, 0);
    if (result == 1) {
      writesById.put(nextWriteId++, write);
    } else {
      // The kernel has not consumed the entry.
      INT.setRelease(rings, tailOffset, tail);
      eventLoop.execute(() -> continueWrite(write, result));
    }
  }

  /** {@code result} is the number of written bytes, or the negated errno. */
  private void continueWrite(Write write, long result) {
    ByteBuffer source = write.source();
    try {
      write.file().checkWriteResult(result, source);
    } catch (IOException e) {
      write.onDone().accept(e);
      return;
    }
    source.position(source.position() + (int) result);
    if (source.hasRemaining()) {
      submitWrite(new Write(write.file(), source, write.position() + result, write.onDone()));
    } else {
      write.onDone().accept(null);
    }
  }

  private int getParameter(int offset) {
    return parameters.get(JAVA_INT, offset);
  }

  private MemorySegment mapMemory(long offset, int sizeBytes) throws IOException {
    long result = Libc.MMAP.call(0, sizeBytes, PROT_READ_WRITE, MAP_SHARED, descriptor, offset);
    return MemorySegment.ofAddress(Libc.MMAP.checkResult(result, ERROR_SUBJECT)).reinterpret(sizeBytes);
  }
}
