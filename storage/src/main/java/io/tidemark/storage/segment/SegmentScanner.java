package io.tidemark.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.io.Blocks;
import io.tidemark.storage.shared.SharedEntryCursor;
import io.tidemark.storage.shared.SharedLogIndex;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the consecutive, verified frames of one segment, from its file or from the shared segments. */
public final class SegmentScanner implements AutoCloseable {
  private final FileHandle file;
  private final SharedEntryCursor sharedEntries;
  private final ByteBufAllocator allocator;
  private final Segment segment;
  private final int salt;
  private final long fileBytes;
  private long readAheadBytes;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private long bufferPosition;
  private LogTail tail;
  private boolean lastEntryShared;

  /** Starts at the frame that follows {@code tail}. The caller closes {@code file}. */
  public SegmentScanner(FileHandle file, SharedLogIndex sharedIndex, ByteBufAllocator allocator, Segment segment,
      int salt, LogTail tail,
      long readAheadBytes) throws IOException {
    this.file = file;
    this.allocator = allocator;
    this.segment = segment;
    this.salt = salt;
    this.tail = tail;
    this.fileBytes = file.getSize();
    this.readAheadBytes = Math.min(readAheadBytes, Blocks.MAX_TRANSFER_BYTES);
    sharedEntries = sharedIndex.openCursor();
  }

  /** Returns whether the last entry came from a shared segment, so that its bytes in the file were not verified. */
  public boolean isLastEntryShared() {
    return lastEntryShared;
  }

  /** Returns the end of the log after the last entry read. */
  public LogTail getTail() {
    return tail;
  }

  /** Changes how much the next transfer reads, unless a frame needs more. */
  void setReadAheadBytes(long sizeBytes) {
    readAheadBytes = Math.min(sizeBytes, Blocks.MAX_TRANSFER_BYTES);
  }

  /** Returns whether the next frame can be read without I/O. */
  boolean isNextFrameBuffered() {
    if (!isBuffered(EntryHeader.BYTES)) {
      return false;
    }
    EntryHeader header = decodeHeader();
    return header != null && isBuffered(header.getFrameBytes());
  }

  /** Returns the next entry, valid until the next call unless retained; null if no valid frame follows the tail. */
  public @Nullable Entry readEntry() throws IOException {
    if (sharedEntries.seekEntry(tail.bytePosition())) {
      Entry entry = sharedEntries.readEntry();
      if (entry != null && entry.header().follows(tail)) {
        tail = entry.header().getTailAfter();
        lastEntryShared = true;
        return entry;
      }
      // A write-back or a repair may have written the frame after the buffer was read.
      releaseBuffer();
    }
    EntryHeader header = fillBuffer(EntryHeader.BYTES) ? decodeHeader() : null;
    if (header == null || !header.follows(tail) || !fillBuffer(header.getFrameBytes())) {
      return null;
    }
    try {
      toggleSalt();
      Entry entry = Entry.read(buffer, getBufferIndex());
      tail = header.getTailAfter();
      lastEntryShared = false;
      return entry;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    releaseBuffer();
    sharedEntries.close();
  }

  private void releaseBuffer() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
  }

  private @Nullable EntryHeader decodeHeader() {
    toggleSalt();
    try {
      return EntryHeader.read(buffer, getBufferIndex());
    } catch (MalformedDataException e) {
      return null;
    } finally {
      toggleSalt();
    }
  }

  private void toggleSalt() {
    buffer.setInt(getBufferIndex(), buffer.getInt(getBufferIndex()) ^ salt);
  }

  private int getBufferIndex() {
    return (int) (segment.getFilePosition(tail) - bufferPosition);
  }

  private boolean isBuffered(int byteCount) {
    return segment.getFilePosition(tail) + byteCount <= bufferPosition + buffer.writerIndex();
  }

  /** Buffers {@code byteCount} bytes after the tail, and returns false if the file ends before that. */
  private boolean fillBuffer(int byteCount) throws IOException {
    long position = segment.getFilePosition(tail);
    if (!isBuffered(byteCount) && position + byteCount <= fileBytes) {
      // Earlier entries may still be retained, so the buffer is replaced and not reused.
      ByteBuf previous = buffer;
      long startPosition = Blocks.alignDown(position);
      int previousIndex = (int) Math.min(startPosition - bufferPosition, previous.writerIndex());
      long endPosition = Math.clamp(startPosition + readAheadBytes, position + byteCount, fileBytes);
      buffer = Blocks.allocateAligned(allocator, (int) (Blocks.alignUp(endPosition) - startPosition)).clear();
      bufferPosition = startPosition;
      // Reading the start of the frame again would double the transfers for frames of half a buffer.
      int keptBytes = (int) Blocks.alignDown(previous.writerIndex() - previousIndex);
      buffer.writeBytes(previous, previousIndex, keptBytes);
      previous.release();
      buffer.writerIndex(keptBytes
          + file.readOrZeroFill(buffer.nioBuffer(keptBytes, buffer.capacity() - keptBytes), startPosition + keptBytes));
    }
    return isBuffered(byteCount);
  }
}
