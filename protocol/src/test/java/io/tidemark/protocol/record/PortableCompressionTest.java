package io.tidemark.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/** Compressed data that the native reader decodes, and that some stock Kafka client does not. */
class PortableCompressionTest {
  private static final List<TestRecord> RECORDS = List.of(new TestRecord(1, null, new byte[20], List.of()),
      new TestRecord(2, null, new byte[30], List.of()));
  private static final byte[] BYTES = encodeRecords(RECORDS);
  private static final byte[] HEAD = Arrays.copyOf(BYTES, 10);
  private static final byte[] TAIL = Arrays.copyOfRange(BYTES, 10, BYTES.length);
  private static final byte[] NO_BYTES = {};

  @Test
  void refusesAnythingButOneGzipMember() throws IOException {
    byte[] member = compress(Compression.GZIP, BYTES);
    byte[] withReservedFlag = member.clone();
    withReservedFlag[3] = 0x20;
    byte[][] emptyMembers = new byte[100_000][];
    Arrays.fill(emptyMembers, compress(Compression.GZIP, NO_BYTES));

    expectAccepted(Compression.GZIP, member);
    expectRefusedButReadable(Compression.GZIP, compress(Compression.GZIP, HEAD), compress(Compression.GZIP, TAIL));
    expectRefusedButReadable(Compression.GZIP, concatenate(emptyMembers), member);
    expectRefusedButReadable(Compression.GZIP, member, new byte[]{1, 2, 3});
    expectRefusedButReadable(Compression.GZIP, withReservedFlag);
  }

  @Test
  void acceptsTheOptionalFieldsOfAGzipHeader() throws IOException {
    byte[] member = compress(Compression.GZIP, BYTES);
    byte[] header = HexFormat.of().parseHex("1f8b081e000000000003" + "02006162" + "6e00" + "6300");
    CRC32 crc = new CRC32();
    crc.update(header);

    expectAccepted(Compression.GZIP, header, new byte[]{(byte) crc.getValue(), (byte) (crc.getValue() >> 8)},
        Arrays.copyOfRange(member, 10, member.length));
  }

  @Test
  void refusesAnythingButOneZstdFrameWithAWindowOfAtMost128MiB() throws IOException {
    expectAccepted(Compression.ZSTD, createZstdFrame(27, BYTES));
    expectRefusedButReadable(Compression.ZSTD, createZstdFrame(28, BYTES));
    expectRefusedButReadable(Compression.ZSTD, compress(Compression.ZSTD, HEAD), compress(Compression.ZSTD, TAIL));
    expectRefusedButReadable(Compression.ZSTD, HexFormat.of().parseHex("502a4d1800000000"), createZstdFrame(20, BYTES));
  }

  @Test
  void refusesAZstdFrameThatRefersToDataOutsideItsWindow() {
    byte[] value = new byte[600_000];
    new SplittableRandom(1).nextBytes(value);
    List<TestRecord> records = Collections.nCopies(2, new TestRecord(1, null, value, List.of()));
    try (ZstdCompressCtx context = new ZstdCompressCtx().setContentSize(false).setLevel(9)) {
      byte[] frame = context.compress(encodeRecords(records));
      assertThat(RecordBatches.validateBatch(createBatch(records, Compression.ZSTD, frame))).isEqualTo(value.length);

      frame[5] = (17 - 10) << 3;
      assertThatThrownBy(() -> RecordBatches.validateBatch(createBatch(records, Compression.ZSTD, frame)))
          .hasMessageContaining("outside its window");
    }
  }

  @Test
  void refusesLz4DataAfterAnEmptyBlock() {
    byte[] header = HexFormat.of().parseHex("04224d18604082");
    byte[] endMark = new byte[Integer.BYTES];

    expectAccepted(Compression.LZ4, header, createLz4Block(HEAD), createLz4Block(TAIL), createLz4Block(NO_BYTES),
        endMark);
    for (byte[] empty : List.of(createLz4Block(NO_BYTES), HexFormat.of().parseHex("0100000000"))) {
      expectRefusedButReadable(Compression.LZ4, header, createLz4Block(HEAD), empty, createLz4Block(TAIL), endMark);
    }
  }

  @Test
  void refusesASnappyStreamOfAnotherVersion() throws IOException {
    byte[] block = compress(Compression.SNAPPY, BYTES);
    byte[] chunk = concatenate(ByteBuffer.allocate(Integer.BYTES).putInt(block.length).array(), block);

    expectAccepted(Compression.SNAPPY, HexFormat.of().parseHex("82534e41505059000000000100000001"), chunk);
    expectRefusedButReadable(Compression.SNAPPY, HexFormat.of().parseHex("82534e41505059000000000000000001"), chunk);
  }

  private static void expectAccepted(Compression compression, byte[]... parts) {
    ByteBuf batch = createBatch(RECORDS, compression, concatenate(parts));
    assertThat(RecordBatches.validateBatch(batch)).isEqualTo(30);
    assertThat(KafkaCompatibilityTest.readWithKafka(batch)).isEqualTo(RECORDS);
    assertThat(RecordBatches.convertIfUnportable(batch)).isEmpty();
  }

  /** An earlier release may have stored the batch, so the native reader must still decode it. */
  private static void expectRefusedButReadable(Compression compression, byte[]... parts) {
    ByteBuf batch = createBatch(RECORDS, compression, concatenate(parts));
    assertThatThrownBy(() -> RecordBatches.validateBatch(batch)).hasMessageContaining("Kafka clients");
    assertThatThrownBy(() -> ProducerBatch.parseBatch(batch)).hasMessageContaining("Kafka clients");
    assertThat(TestRecord.readRecords(batch.nioBuffer())).isEqualTo(RECORDS);
    ByteBuf converted = RecordBatches.convertIfUnportable(batch).orElseThrow();
    assertThat(RecordBatches.validateBatch(converted)).isEqualTo(30);
    assertThat(KafkaCompatibilityTest.readWithKafka(converted)).isEqualTo(RECORDS);
  }

  private static ByteBuf createBatch(List<TestRecord> records, Compression compression, byte[] payload) {
    ByteBuf batch = TestRecord.buildBatch(records).setShort(RecordBatches.ATTRIBUTES_INDEX, compression.toAttributes())
        .writerIndex(RecordBatches.HEADER_BYTES).writeBytes(payload);
    RecordBatches.setLengthAndChecksum(batch, 0);
    return batch;
  }

  private static byte[] encodeRecords(List<TestRecord> records) {
    return ByteBufUtil.getBytes(TestRecord.buildBatch(records).skipBytes(RecordBatches.HEADER_BYTES));
  }

  private static byte[] createZstdFrame(int windowLog, byte[] content) {
    return ByteBufUtil.getBytes(Unpooled.buffer().writeIntLE(0xFD2FB528).writeByte(0).writeByte((windowLog - 10) << 3)
        .writeMediumLE(content.length << 3 | 1).writeBytes(content));
  }

  private static byte[] createLz4Block(byte[] content) {
    return ByteBufUtil.getBytes(Unpooled.buffer().writeIntLE(1 << 31 | content.length).writeBytes(content));
  }

  private static byte[] compress(Compression compression, byte[] input) throws IOException {
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(compression.getCodec().compress(input)));
  }

  private static byte[] concatenate(byte[]... parts) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }
}
