package io.tidemark.protocol.record;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.SnappyError;

class MissingCodecTest {
  @Test
  void namesTheCauseIfACodecCannotBeLoaded() throws Exception {
    ByteBuf batch = Unpooled.buffer();
    RecordBatchBuilder builder = new RecordBatchBuilder(batch);
    builder.addRecord(0, null, new byte[5000], List.of());
    builder.finishBatch();
    RecordBatches.compressBatch(batch, 0, Compression.ZSTD);
    URL[] classPathWithoutZstd = Stream.of(RecordCursor.class, ByteBuf.class, SnappyError.class)
        .map(type -> type.getProtectionDomain().getCodeSource().getLocation()).toArray(URL[]::new);

    try (var loader = new URLClassLoader(classPathWithoutZstd, ClassLoader.getPlatformClassLoader())) {
      Class<?> cursorClass = loader.loadClass(RecordCursor.class.getName());
      Object cursor = cursorClass.getConstructor(ByteBuffer.class).newInstance(batch.nioBuffer());

      assertThatThrownBy(() -> cursorClass.getMethod("advance").invoke(cursor)).cause()
          .isInstanceOf(RuntimeException.class).hasMessageContainingAll("ZSTD", "java.io.tmpdir");
    }
  }
}
