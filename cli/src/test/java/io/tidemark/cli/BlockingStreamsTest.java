package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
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
    Iterator<String> messages = List.of("Resource temporarily unavailable", "Input/output error").iterator();
    InputStream input = new InputStream() {
      @Override
      public int read() throws IOException {
        throw new IOException(messages.next());
      }

      @Override
      public int read(byte[] buffer, int start, int length) throws IOException {
        return read();
      }
    };

    assertThatThrownBy(() -> BlockingStreams.readBytes(input, new byte[1], 0, 1)).hasMessage("Input/output error");
  }
}
