package io.tidemark.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockingStreamsTest {
  @Test
  void writesEachByteOnceToAChannelThatIsFullAtTimes() throws IOException {
    ByteBuffer written = ByteBuffer.allocate(3);
    Iterator<Integer> acceptedCounts = List.of(0, 1, 0, 2).iterator();

    BlockingStreams.createOutput(new WritableByteChannel() {
      @Override
      public int write(ByteBuffer source) {
        int byteCount = acceptedCounts.next();
        for (int index = 0; index < byteCount; index++) {
          written.put(source.get());
        }
        return byteCount;
      }

      @Override
      public boolean isOpen() {
        return true;
      }

      @Override
      public void close() {}
    }).write(new byte[]{0, 1, 2, 3, 4}, 1, 3);

    assertThat(written.array()).containsExactly(1, 2, 3);
  }

  @Test
  void readsAgainOnlyAfterEagain() {
    Iterator<Boolean> failures = List.of(false, false, true).iterator();
    var input = new ReadableByteChannel() {
      @Override
      public int read(ByteBuffer target) throws IOException {
        if (failures.next()) {
          throw new IOException("Input/output error");
        }
        return 0;
      }

      @Override
      public boolean isOpen() {
        return true;
      }

      @Override
      public void close() {}
    };

    assertThatThrownBy(() -> BlockingStreams.readBytes(input, ByteBuffer.allocate(1))).hasMessage("Input/output error");
  }
}
