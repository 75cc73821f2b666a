package io.tidemark.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.codec.MessageGenerator;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.record.Header;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every decoder of network input either throws {@link MalformedDataException} or yields a value that survives another
 * encoding. The first byte of an input selects the decoder, and whether the checksums of the rest are corrected, since
 * random bytes would never pass one. {@code JAZZER_FUZZ=1} searches for new inputs.
 */
class WireDecoderFuzzTest {
  private static final Codec<Message> MESSAGE_CODEC = Codec.of(Message.class);
  private static final int KEEP_CHECKSUMS_FLAG = 0x80;
  private static final int BATCH_CRC_INDEX = 17;

  private enum Decoder {
    FRAME, MESSAGE, BATCH, ENTRIES
  }

  /** Returns valid inputs, each also with one altered byte. */
  static Stream<byte[]> createInputs() {
    MessageGenerator generator = new MessageGenerator(1);
    List<byte[]> inputs = new ArrayList<>();
    for (Class<?> type : MessageGenerator.findVariants(Message.class)) {
      Message message = (Message) generator.generateValue(type);
      inputs.add(createInput(Decoder.MESSAGE, Unpooled.wrappedBuffer(MESSAGE_CODEC.encode(message))));
      inputs.add(createInput(Decoder.FRAME, encodeFrame(new FrameCodec.Frame(7, message, createBatch(1)))));
    }
    for (int count = 1; count <= 20; count++) {
      inputs.add(createInput(Decoder.BATCH, createBatch(count)));
      ByteBuf batch = createBatch(count);
      ByteBuf entry = encodeEntry(
          new EntryHeader(EntryType.DATA, count % 2 == 0, count, 2, 1, 30, count, 400, 5, batch.readableBytes()),
          batch);
      inputs.add(createInput(Decoder.ENTRIES, Unpooled.copiedBuffer(entry, entry)));
    }
    SplittableRandom random = new SplittableRandom(1);
    return inputs.stream().flatMap(input -> {
      byte[] altered = input.clone();
      altered[random.nextInt(1, altered.length)] = (byte) random.nextInt();
      return Stream.of(input, altered);
    });
  }

  @MethodSource("createInputs")
  @FuzzTest(maxDuration = "2m")
  void rejectsInputOrDecodesItStably(byte[] input) {
    if (input.length == 0) {
      return;
    }
    ByteBuf bytes = Unpooled.copiedBuffer(input, 1, input.length - 1);
    boolean correctsChecksums = (input[0] & KEEP_CHECKSUMS_FLAG) == 0;
    switch (Decoder.values()[Math.floorMod(input[0], Decoder.values().length)]) {
      case FRAME -> checkFrame(correctsChecksums ? correctFrameChecksum(bytes) : bytes);
      case MESSAGE -> decodeOrReject(() -> MESSAGE_CODEC.decode(bytes)).map(MESSAGE_CODEC::encode)
          .ifPresent(encoding -> assertThat(MESSAGE_CODEC.encode(MESSAGE_CODEC.decode(encoding))).isEqualTo(encoding));
      case BATCH -> checkBatch(correctsChecksums ? correctBatchChecksum(bytes) : bytes);
      case ENTRIES -> checkEntries(correctsChecksums ? correctEntryChecksums(bytes) : bytes);
    }
  }

  /** A decoder skips unknown components, so the first encoding, not the input, is the reference. */
  private static void checkFrame(ByteBuf bytes) {
    // The transport decodes a header, and then a frame, only once it has received all of it.
    if (bytes.readableBytes() < FrameCodec.HEADER_BYTES) {
      return;
    }
    decodeOrReject(() -> FrameCodec.readFrameLength(bytes, 0)).filter(length -> length <= bytes.readableBytes())
        .flatMap(_ -> decodeOrReject(() -> FrameCodec.readFrame(bytes, 0))).map(WireDecoderFuzzTest::encodeFrame)
        .ifPresent(encoding -> assertThat(encodeFrame(FrameCodec.readFrame(encoding, 0))).isEqualTo(encoding));
  }

  private static void checkBatch(ByteBuf bytes) {
    if (decodeOrReject(() -> RecordBatches.validateBatch(bytes)).isPresent()) {
      ByteBuf encoding = rebuildBatch(bytes);
      RecordBatches.validateBatch(encoding);
      assertThat(RecordBatches.getRecordCount(encoding, 0)).isEqualTo(RecordBatches.getRecordCount(bytes, 0));
      assertThat(rebuildBatch(encoding)).isEqualTo(encoding);
    }
  }

  private static void checkEntries(ByteBuf bytes) {
    decodeOrReject(() -> Entry.readAll(bytes)).ifPresent(entries -> {
      assertThat(entries.stream().mapToInt(Entry::getSize).sum()).isEqualTo(bytes.readableBytes());
      for (Entry entry : entries) {
        Entry decoded = Entry.read(encodeEntry(entry.header(), entry.slicePayload()), 0);
        assertThat(decoded.header()).isEqualTo(entry.header());
        assertThat(decoded.slicePayload()).isEqualTo(entry.slicePayload());
      }
    });
  }

  private static <T> Optional<T> decodeOrReject(Supplier<T> decoder) {
    try {
      return Optional.of(decoder.get());
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }

  private static ByteBuf correctFrameChecksum(ByteBuf frame) {
    if (frame.readableBytes() >= FrameCodec.HEADER_BYTES) {
      correctChecksum(frame, 4, 8, (long) FrameCodec.HEADER_BYTES + frame.getInt(12));
    }
    return frame;
  }

  private static ByteBuf correctBatchChecksum(ByteBuf batch) {
    correctChecksum(batch, BATCH_CRC_INDEX, BATCH_CRC_INDEX + Integer.BYTES, batch.writerIndex());
    return batch;
  }

  private static ByteBuf correctEntryChecksums(ByteBuf frames) {
    for (long next = 0; next + EntryHeader.BYTES <= frames.writerIndex();) {
      int start = (int) next;
      next += EntryHeader.BYTES + frames.getUnsignedInt(start + 8);
      correctChecksum(frames, start + EntryHeader.PAYLOAD_CRC_INDEX, start + EntryHeader.BYTES, next);
      correctChecksum(frames, start, start + Integer.BYTES, (long) start + EntryHeader.BYTES);
    }
    return frames;
  }

  private static void correctChecksum(ByteBuf bytes, int crcIndex, int startIndex, long endIndex) {
    if (startIndex <= endIndex && endIndex <= bytes.writerIndex()) {
      bytes.setInt(crcIndex, Checksums.computeCrc(bytes, startIndex, (int) endIndex - startIndex));
    }
  }

  private static byte[] createInput(Decoder decoder, ByteBuf bytes) {
    return ByteBufUtil.getBytes(Unpooled.buffer().writeByte(decoder.ordinal()).writeBytes(bytes));
  }

  private static ByteBuf encodeFrame(FrameCodec.Frame frame) {
    ByteBuf output = Unpooled.buffer();
    FrameCodec.writeFrameStart(output, frame.requestId(), frame.message(), frame.payload().readableBytes());
    return output.writeBytes(frame.payload().slice());
  }

  private static ByteBuf encodeEntry(EntryHeader header, ByteBuf payload) {
    return Entry.seal(header, Unpooled.buffer().writeZero(EntryHeader.BYTES).writeBytes(payload)).frame();
  }

  private static ByteBuf createBatch(int recordCount) {
    RecordBatchBuilder builder = new RecordBatchBuilder(Unpooled.buffer());
    for (int index = 0; index < recordCount; index++) {
      builder.addRecord(1000 - index, index % 2 == 0 ? null : new byte[index], new byte[index % 5],
          Collections.nCopies(index % 3, new Header("trace", new byte[2])));
    }
    return builder.finishBatch();
  }

  private static ByteBuf rebuildBatch(ByteBuf batch) {
    RecordBatchBuilder builder = new RecordBatchBuilder(Unpooled.buffer());
    for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
      builder.addRecord(cursor.getTimestamp(), cursor.copyKey(), cursor.copyValue(), cursor.copyHeaders());
    }
    return builder.finishBatch();
  }
}
