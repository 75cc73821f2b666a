package io.tidemark.storage.shared;

import io.tidemark.storage.io.FileFormat;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;

/** One use of a file that holds entries of many logs. A later use has another salt, which invalidates these records. */
final class SharedSegment {
  static final int HEADER_BYTES = 128;
  /** A log id, an epoch and a checksum precede each frame. */
  static final int RECORD_PREFIX_BYTES = Long.BYTES + 2 * Integer.BYTES;
  static final FileFormat<Header> HEADER_FORMAT = new FileFormat<>("TMWL", Header.class);

  /** {@code sequence} orders the segments. */
  record Header(long sequence, long salt) {}

  final Path path;
  final Header header;
  /** Includes the runs that are no longer needed. Only the thread that writes or loads the segment changes it. */
  final List<Run> runs = new ArrayList<>();
  final AtomicInteger liveRunCount = new AtomicInteger();
  private long entryCount;

  SharedSegment(Path path, Header header) {
    this.path = path;
    this.header = header;
  }

  /** Returns whether a replica still needs one of the entries. */
  boolean isLive() {
    return liveRunCount.get() > 0;
  }

  /** Returns how many entries the runs index, live or not. The segment must be sealed. */
  long getEntryCount() {
    return entryCount;
  }

  void addEntryCount(int count) {
    entryCount += count;
  }

  /** A frame begins with the checksum of its header, which includes that of its payload. */
  int computeChecksum(long logId, int epoch, int frameChecksum) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES + RECORD_PREFIX_BYTES).putLong(header.salt()).putLong(logId).putInt(epoch)
        .putInt(frameChecksum).array());
    return (int) crc.getValue();
  }
}
