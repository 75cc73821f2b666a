package com.example.orders;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Appends its argument to the log {@code orders}, and prints what it reads back from that offset. */
public final class Orders {
  private Orders() {}

  public static void main(String[] arguments) throws IOException {
    ClientOptions options = ClientOptions.builder()
        .tls(TlsContext.loadForClient(new TlsFiles(Path.of(System.getenv("TIDEMARK_TLS_CA")))))
        .token(System.getenv("TIDEMARK_TOKEN"))
        .build();
    try (TidemarkClient client = TidemarkClient.connect(System.getenv("TIDEMARK_BOOTSTRAP"), options);
        AppendSession session = client.openSession("orders")) {
      long offset = session.append(null, arguments[0].getBytes(UTF_8)).join();
      try (LogReader reader = client.openReader("orders", ReadOptions.fromOffset(offset))) {
        for (LogRecord record : reader.poll(Duration.ofSeconds(30))) {
          System.out.println(new String(record.value(), UTF_8));
        }
      }
    }
  }
}
