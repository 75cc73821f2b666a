package io.tidemark.protocol.record;

import io.tidemark.protocol.MalformedDataException;

/** How the records of a batch are compressed. The ordinal is the code in the batch's attributes, as in Kafka. */
public enum Compression {
  NONE, GZIP, SNAPPY, LZ4, ZSTD;

  private static final Compression[] BY_CODE = values();

  /** Rejects the other attribute bits too: log append time, transactions, control batches and delete horizons. */
  static Compression fromAttributes(short attributes) {
    if (attributes < 0 || attributes >= BY_CODE.length) {
      throw new MalformedDataException(
          "record batch has attributes=" + attributes + "; expected only a compression code from 0 to 4");
    }
    return BY_CODE[attributes];
  }

  @SuppressWarnings("EnumOrdinal")
  short toAttributes() {
    return (short) ordinal();
  }

  /** A codec's native library is loaded when the codec is first used. */
  CompressionCodec getCodec() {
    return switch (this) {
      case NONE -> throw new IllegalStateException("compression=none has no codec");
      case GZIP -> GzipCodec.INSTANCE;
      case SNAPPY -> SnappyCodec.INSTANCE;
      case LZ4 -> Lz4Codec.INSTANCE;
      case ZSTD -> ZstdCodec.INSTANCE;
    };
  }
}
