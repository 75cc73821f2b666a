package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.encoder.EchoEncoder;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedConsoleAppenderTest {
  @Test
  @Timeout(60)
  void returnsWhileOutputIsBlockedAndWritesLinesInOrderAfterwards() throws IOException, InterruptedException {
    var context = new LoggerContext();
    var appender = new QueuedConsoleAppender();
    appender.setContext(context);
    appender.setEncoder(new EchoEncoder<>());
    appender.start();
    Semaphore writePermits = new Semaphore(0);
    BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    appender.setOutputStream(new ByteArrayOutputStream() {
      @Override
      public void write(byte[] bytes) {
        writePermits.acquireUninterruptibly();
        lines.add(new String(bytes, StandardCharsets.UTF_8).strip());
      }
    });
    Consumer<String> logLine = message -> {
      var event = new LoggingEvent("", context.getLogger("test"), Level.WARN, message, null, null);
      event.setMDCPropertyMap(Map.of());
      appender.doAppend(event);
    };

    Thread eventLoop = new FastThreadLocalThread(() -> logLine.accept("first"));
    eventLoop.start();
    eventLoop.join();
    logLine.accept("second");

    assertThat(lines).isEmpty();
    writePermits.release(2);
    assertThat(List.of(lines.take(), lines.take())).containsExactly("[WARN] first", "[WARN] second");
  }
}
