package io.tidemark.cli.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecordPrinterTest {
  @Test
  void escapesWhatATerminalWouldInterpret() {
    assertThat(RecordPrinter.escapeForTerminal("é\033[2J\r".getBytes(UTF_8))).asString(UTF_8)
        .isEqualTo("é\\x1b[2J\\x0d");
    assertThat(RecordPrinter.escapeForTerminal(new byte[]{(byte) 0x9b, 'J'})).asString(UTF_8).isEqualTo("\\x9b\\x4a");
  }
}
