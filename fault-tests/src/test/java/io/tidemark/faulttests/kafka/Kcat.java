package io.tidemark.faulttests.kafka;

import io.tidemark.protocol.record.Header;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs kcat, and translates its output into that of the drivers. */
public final class Kcat {
  private static final Pattern DELIVERY = Pattern.compile("% Message delivered to partition 0 \\(offset (-?\\d+)\\).*");
  private static final Pattern RECORD = Pattern.compile("kcat-record (\\d+) (\\d+) (-?\\d+) (-?\\d+) (.*)");

  private Kcat() {}

  /** Each input line is the value of a record. */
  public static ClientProcess startProducer(String bootstrap, String log, String... options) {
    AtomicLong count = new AtomicLong();
    return new ClientProcess(createCommand(bootstrap, log, options, "-P", "-vv", "-X", "enable.idempotence=true", "-X",
        "socket.timeout.ms=2000"), output -> {
          String line = output.readLine();
          Matcher delivery = DELIVERY.matcher(Objects.requireNonNullElse(line, ""));
          return delivery.matches() ? "acknowledged " + count.getAndIncrement() + " " + delivery.group(1) : line;
        });
  }

  /** Header values must be text without commas, because kcat prints them unescaped. */
  public static ClientProcess startReader(String bootstrap, String log, long offset, String... options) {
    return new ClientProcess(createCommand(bootstrap, log, options, "-C", "-q", "-u", "-o", Long.toString(offset), "-X",
        "socket.timeout.ms=2000", "-X", "log_level=0", "-f", "kcat-record %o %T %K %S %h\\n%k%s"), Kcat::readRecord);
  }

  private static List<String> createCommand(String bootstrap, String log, String[] options, String... mode) {
    return Stream.of(List.of("kcat", "-b", bootstrap, "-t", log), List.of(mode), List.of(options)).flatMap(List::stream)
        .toList();
  }

  private static @Nullable String readRecord(BufferedReader output) throws IOException {
    String line = output.readLine();
    Matcher record = RECORD.matcher(Objects.requireNonNullElse(line, ""));
    if (!record.matches()) {
      return line;
    }
    List<Header> headers = Arrays.stream(record.group(5).split(",")).filter(text -> !text.isEmpty())
        .map(text -> text.split("=", 2)).map(parts -> new Header(parts[0],
            parts[1].equals("NULL") ? null : parts[1].getBytes(StandardCharsets.ISO_8859_1)))
        .toList();
    return "record " + record.group(1) + " " + RecordLines.formatRecord(Long.parseLong(record.group(2)),
        readField(output, record.group(3)), readField(output, record.group(4)), headers);
  }

  private static byte @Nullable [] readField(BufferedReader output, String length) throws IOException {
    if (length.equals("-1")) {
      return null;
    }
    byte[] bytes = new byte[Integer.parseInt(length)];
    for (int index = 0; index < bytes.length; index++) {
      int next = output.read();
      if (next < 0) {
        throw new IOException("the output ends within a record");
      }
      bytes[index] = (byte) next;
    }
    return bytes;
  }
}
