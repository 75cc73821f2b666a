package io.tidemark.storage.blob;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A replica's immutable named byte sequences: stored snapshots and decision pages. No method blocks. Methods are
 * called, and callbacks run, on the replica's event loop; a callback never runs within the call that registered it, nor
 * after the storage has failed or closed. A name has 1 to 128 of the characters {@code A-Z a-z 0-9 . _ -}.
 */
public interface BlobStore {
  /** The outcome of {@link Writer#commit}. */
  enum CommitResult {
    /** The blob is durable and listed, and has replaced any blob of the same name. */
    COMMITTED,
    /** The appended bytes have another SHA-256; nothing was stored. */
    DIGEST_MISMATCH,
    /** The disk had no space for the bytes; nothing was stored. */
    DISK_FULL
  }

  /** Streams one blob to disk. Several writers may have the same name. Ends with one commit or abort. */
  interface Writer {
    /**
     * Queues the readable bytes of {@code chunk}, which the writer retains as long as needed. The caller bounds memory
     * by waiting for {@code onWritten}; these callbacks run in order.
     */
    void appendChunk(ByteBuf chunk, Runnable onWritten);

    void commit(byte[] expectedSha256, Consumer<CommitResult> onResult);

    /** Discards the appended bytes. Does nothing after a commit or abort. */
    void abort();
  }

  Writer createWriter(String name);

  /** Stores a small blob, which is durable before any checkpoint that is saved later. Replaces one of the same name. */
  void putBlob(String name, byte[] content, Runnable onDurable);

  /**
   * Reads the verified bytes from {@code position}: {@code maxBytes} of them, or fewer only where the blob ends. The
   * buffer is valid only during the callback, unless retained. Absent if the blob is missing or the range is damaged. A
   * damaged blob stays listed until it is replaced or deleted.
   */
  void readBlob(String name, long position, int maxBytes, Consumer<Optional<ByteBuf>> onRead);

  /** Like {@link #readBlob}, but reads the device and not the page cache. */
  void scrubBlob(String name, long position, int maxBytes, Consumer<Optional<ByteBuf>> onRead);

  /**
   * Reads the SHA-256 of the content from the header. Absent if the blob is missing, has a damaged header, or was
   * written by release 0.1.0.
   */
  void readSha256(String name, Consumer<Optional<byte[]>> onRead);

  /** Returns whether the blob is durable, from memory. It may still be damaged. */
  boolean containsBlob(String name);

  /** Returns the names of the durable blobs in ascending order, from memory. */
  List<String> listBlobs();

  /** Unlists the blob at once and removes its file later, so a crash may restore it. Does nothing if it is missing. */
  void deleteBlob(String name);
}
