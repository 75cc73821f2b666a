package io.tidemark.cli.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 65_536, Integer.MAX_VALUE})
  void returnsEveryLineUnchangedForAnyReadSize(int maxReadBytes) throws IOException {
    List<byte[]> lines = List.of(new byte[0], new byte[]{'a', '\r'}, new byte[]{(byte) 0xff, 0}, new byte[0],
        new byte[200_000], new byte[65_535], new byte[]{'z'});
    var content = new ByteArrayOutputStream();
    for (byte[] line : lines) {
      content.write(line);
      content.write('\n');
    }
    var reader =
        new LineReader(Channels.newChannel(new ByteArrayInputStream(content.toByteArray(), 0, content.size() - 1) {
          @Override
          public synchronized int read(byte[] buffer, int start, int length) {
            return super.read(buffer, start, Math.min(length, maxReadBytes));
          }

          @Override
          public synchronized int available() {
            return 0;
          }
        }), 200_000);

    for (byte[] line : lines) {
      assertThat(reader.readLine()).isEqualTo(line);
    }
    assertThat(reader.readLine()).isNull();
  }

  @Test
  void finalLineFeedStartsNoFurtherLine() throws IOException {
    var reader = new LineReader(Channels.newChannel(new ByteArrayInputStream(new byte[]{'a', '\n'})), 1);

    assertThat(reader.readLine()).containsExactly('a');
    assertThat(reader.readLine()).isNull();
  }

  @Test
  void stopsReadingAnEndlessLine() {
    var readBytes = new AtomicLong();
    var reader = new LineReader(Channels.newChannel(new InputStream() {
      @Override
      public int read() {
        readBytes.incrementAndGet();
        return 'x';
      }
    }), 1 << 20);

    assertThatThrownBy(reader::readLine).isInstanceOf(LineReader.LineTooLongException.class);
    assertThat(readBytes).hasValueLessThanOrEqualTo(2 << 20);
  }
}
