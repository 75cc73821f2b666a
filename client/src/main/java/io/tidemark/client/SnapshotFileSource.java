package io.tidemark.client;

import io.tidemark.client.internal.SnapshotUpload;
import io.tidemark.protocol.Checksums;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Reads a file for an upload, and fails before the last chunk if it differs from what it was before the upload. */
final class SnapshotFileSource implements SnapshotUpload.Source {
  private final Path file;
  private final RandomAccessFile input;
  private final long sizeBytes;
  private final long expectedChecksum;
  private final CRC32C checksum = new CRC32C();

  /** Reads the whole file once, and throws unless {@code expectedSha256} is empty or matches. */
  SnapshotFileSource(Path file, RandomAccessFile input, String expectedSha256) throws IOException {
    this.file = file;
    this.input = input;
    var content = new DigestInputStream(Channels.newInputStream(input.getChannel()), Checksums.createSha256());
    content.on(!expectedSha256.isEmpty());
    sizeBytes = new CheckedInputStream(content, checksum).transferTo(OutputStream.nullOutputStream());
    expectedChecksum = checksum.getValue();
    SnapshotChecksum.requireMatch(expectedSha256, content.getMessageDigest(), sizeBytes);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public void readChunk(long position, byte[] chunk) {
    try {
      if (input.length() != sizeBytes) {
        throw new IOException("its size changed from " + sizeBytes + " to " + input.length() + " during the upload");
      }
      input.seek(position);
      input.readFully(chunk);
      if (position == 0) {
        checksum.reset();
      }
      checksum.update(chunk);
      if (position + chunk.length == sizeBytes && checksum.getValue() != expectedChecksum) {
        throw new IOException("its content changed during the upload; write a new file and rename it");
      }
    } catch (IOException e) {
      throw SnapshotClient.createFileException("read", file, e);
    }
  }
}
