package io.tidemark.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.Checksums;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;

/** Tells which logs the damage of a shared segment can affect. */
final class SharedSegmentInspection {
  /** A log id, an epoch and a checksum precede each frame. */
  private static final int PREFIX_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int FRAME_VERSION_POSITION = 12;
  private static final int FRAME_VERSION = 1;

  private SharedSegmentInspection() {}

  /** Returns the logs that have a durable record in the file, behind damage or not; none for any other kind of file. */
  static Set<Long> findLoggedLogIds(SimulatedFileSystem fileSystem, Path file) {
    Set<Long> logIds = new TreeSet<>();
    if (file.toString().endsWith(".shared")) {
      ByteBuf bytes = fileSystem.readDurable(file).map(Unpooled::wrappedBuffer).orElse(Unpooled.EMPTY_BUFFER);
      for (int position = PREFIX_BYTES; position + EntryHeader.BYTES <= bytes.writerIndex(); position++) {
        if (bytes.getByte(position + FRAME_VERSION_POSITION) == FRAME_VERSION && bytes.getInt(position) == Checksums
            .computeCrc(bytes, position + Integer.BYTES, EntryHeader.BYTES - Integer.BYTES)) {
          logIds.add(bytes.getLong(position - PREFIX_BYTES));
        }
      }
    }
    return logIds;
  }
}
