package io.tidemark.bench.scale;

import io.tidemark.bench.load.TaskGroup;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.message.Response;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Measures when logs become writable, after a start or a fault. It opens a named session on each, which commits an
 * entry but no record, so it can run beside a verified load.
 *
 * @param shareIndex of {@code shareCount} equal shares of the logs, the one that this process probes
 */
public record WriteProbe(String bootstrap, int shareIndex, int shareCount, Duration timeout) {
  private static final String SESSION_NAME = "scale-probe";

  public WriteProbe {
    if (shareIndex < 0 || shareIndex >= shareCount) {
      throw new IllegalArgumentException("share index " + shareIndex + " is outside [0, " + shareCount + ")");
    }
  }

  /** Lists the logs, waits until {@code start}, and returns how long after it they accepted a write. */
  public ObjectNode measureLogs(Instant start) throws IOException, InterruptedException {
    try (TidemarkClient client = TidemarkClient.connect(bootstrap,
        ClientOptions.builder().actor("bench").requestTimeout(timeout).build())) {
      List<String> names = client.getAdmin().listLogs().stream().filter(log -> log.logId() % shareCount == shareIndex)
          .map(Response.LogLocation::name).toList();
      if (Instant.now().isBefore(start)) {
        // A service has its connections before the fault.
        TaskGroup.runForEach(names, name -> () -> client.openSession(name, SESSION_NAME).close());
        Thread.sleep(Duration.between(Instant.now(), start));
      }
      Queue<Long> delaysMillis = new ConcurrentLinkedQueue<>();
      // The client closes these sessions at its end, so that their second entries delay no measurement.
      TaskGroup.runForEach(names, name -> () -> {
        client.openSession(name, SESSION_NAME);
        delaysMillis.add(Duration.between(start, Instant.now()).toMillis());
      });
      List<Long> sorted = delaysMillis.stream().sorted().toList();
      ObjectNode result = JsonNodeFactory.instance.objectNode().put("probed_logs", sorted.size());
      if (!sorted.isEmpty()) {
        result.putObject("writable_after_s").put("median", sorted.get(sorted.size() / 2) / 1e3).put("max",
            sorted.getLast() / 1e3);
      }
      return result;
    }
  }
}
