package io.tidemark.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedExceptionsTest {
  @Test
  void reportsEachExceptionOnce(@TempDir Path directory) throws IOException {
    Path logFile = Files.writeString(directory.resolve("node.log"), """
        10:00:00 INFO log orders: ELECTED: term 2
        10:00:01 ERROR log orders: the replica restarts after an unexpected exception
        """);
    LoggedExceptions exceptions = new LoggedExceptions();

    assertThat(exceptions.takeLines(logFile)).singleElement().asString().contains("10:00:01");
    assertThat(exceptions.takeLines(logFile)).isEmpty();
  }
}
