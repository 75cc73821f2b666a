package io.tidemark.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.codec.Codec;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Objects that nothing else has a checksum of. Each holds its format version, a value, and the CRC-32C of both. */
final class SealedObjects {
  private static final int MAX_BYTES = 128 << 20;

  /** Nodes of release 0.3.0 refuse a higher version, and must read these objects during a rolling upgrade. */
  private static final int WRITTEN_VERSION = FormatVersion.V3;

  private SealedObjects() {}

  static <T> CompletableFuture<Void> putValue(ObjectStore store, String key, Codec<T> codec, T value) {
    ByteBuf buffer = Unpooled.buffer().writeInt(WRITTEN_VERSION);
    codec.write(buffer, value);
    buffer.writeInt(Checksums.computeCrc(buffer, 0, buffer.writerIndex()));
    return store.putObject(key, List.of(ByteBufUtil.getBytes(buffer)));
  }

  static <T> CompletableFuture<T> readValue(ObjectStore store, String key, Codec<T> codec) {
    return store.readObject(key, 0, MAX_BYTES).thenApply(bytes -> {
      ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
      int crcIndex = bytes.length - Integer.BYTES;
      if (crcIndex < Integer.BYTES || buffer.getInt(crcIndex) != Checksums.computeCrc(buffer, 0, crcIndex)) {
        throw new ArchiveException(ArchiveException.Kind.DAMAGED, store.getUri(), key, "its checksum does not match");
      }
      if (buffer.readInt() > FormatVersion.CURRENT) {
        throw new ArchiveException(ArchiveException.Kind.UNAVAILABLE, store.getUri(), key,
            "it has format version " + buffer.getInt(0) + "; use the release that wrote it");
      }
      return codec.decode(buffer.writerIndex(crcIndex));
    });
  }
}
