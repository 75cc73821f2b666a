package io.tidemark.client;

import io.tidemark.client.internal.SnapshotDownload;
import io.tidemark.client.internal.SnapshotUpload;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;

/** Adapts streams to snapshot transfers, which start over from position 0 after some failures. */
final class SnapshotStreams {
  private SnapshotStreams() {}

  static final class Source implements SnapshotUpload.Source {
    private final InputStream input;
    private final long sizeBytes;
    private final String expectedSha256;
    private final MessageDigest digest = Checksums.createSha256();
    private long nextPosition;

    Source(InputStream input, long sizeBytes, String expectedSha256) {
      this.input = input;
      this.sizeBytes = sizeBytes;
      this.expectedSha256 = expectedSha256;
      if (sizeBytes == 0) {
        // An empty upload reads no chunk.
        readChunk(0, new byte[0]);
      }
    }

    @Override
    public void readChunk(long position, byte[] chunk) {
      if (position != nextPosition) {
        throw TidemarkException.of(ErrorCode.NOT_LEADER, "the snapshot was not published: its upload was interrupted "
            + "after " + nextPosition + " of " + sizeBytes + " bytes; publish it again");
      }
      try {
        nextPosition += input.readNBytes(chunk, 0, chunk.length);
        if (nextPosition < position + chunk.length) {
          throw new EOFException("the snapshot's stream ended after " + nextPosition + " of " + sizeBytes + " bytes");
        }
        if (!expectedSha256.isEmpty()) {
          digest.update(chunk);
        }
        if (nextPosition == sizeBytes) {
          SnapshotChecksum.requireMatch(expectedSha256, digest, sizeBytes);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Writes each chunk when the next one arrives. */
  static final class Sink implements SnapshotDownload.Sink {
    private final OutputStream output;
    private byte[] heldChunk = new byte[0];
    private long nextPosition;

    Sink(OutputStream output) {
      this.output = output;
    }

    @Override
    public void writeChunk(long position, byte[] chunk) {
      if (position != nextPosition) {
        throw TidemarkException.of(ErrorCode.CORRUPT_DATA,
            "the " + nextPosition + " bytes that were received failed their SHA-256 check; fetch the snapshot again");
      }
      writeHeldChunk();
      heldChunk = chunk;
      nextPosition += chunk.length;
    }

    void writeHeldChunk() {
      try {
        output.write(heldChunk);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
