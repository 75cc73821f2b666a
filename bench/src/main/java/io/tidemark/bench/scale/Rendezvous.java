package io.tidemark.bench.scale;

import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Lets the processes of one run wait for each other and exchange results, through a log of the cluster under test. */
final class Rendezvous implements AutoCloseable {
  static final JsonMapper MAPPER = new JsonMapper();
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private record Arrival(String phase, int processIndex, JsonNode value) {}

  private final int processIndex;
  private final int processCount;
  private final AppendSession session;
  private final LogReader reader;
  private final Map<String, SortedMap<Integer, JsonNode>> valuesByPhase = new HashMap<>();

  /** The log {@code logName} must exist. */
  Rendezvous(TidemarkClient client, String logName, int processIndex, int processCount) {
    this.processIndex = processIndex;
    this.processCount = processCount;
    session = client.openSession(logName);
    reader = client.openReader(logName, ReadOptions.fromFloor().follow(true));
  }

  /** Publishes {@code value}, and returns the values of all processes once each has reached {@code phase}. */
  List<JsonNode> exchangeValues(String phase, Object value, Duration timeout) throws IOException {
    session.append(null, MAPPER.writeValueAsBytes(new Arrival(phase, processIndex, MAPPER.valueToTree(value))));
    session.flush();
    SortedMap<Integer, JsonNode> values = getValues(phase);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (values.size() < processCount) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("processes "
            + IntStream.range(0, processCount).filter(index -> !values.containsKey(index)).boxed().toList()
            + " did not reach the phase '" + phase + "' within " + Units.formatDuration(timeout)
            + "; see their output");
      }
      for (LogRecord logRecord : reader.poll(POLL_TIMEOUT)) {
        Arrival arrival = MAPPER.readValue(logRecord.value(), Arrival.class);
        if (getValues(arrival.phase()).put(arrival.processIndex(), arrival.value()) != null) {
          throw new IOException("process " + arrival.processIndex() + " reached the phase '" + arrival.phase()
              + "' twice; give each process its own index, and each run a new name");
        }
      }
    }
    return List.copyOf(values.values());
  }

  @Override
  public void close() {
    reader.close();
    session.close();
  }

  private SortedMap<Integer, JsonNode> getValues(String phase) {
    return valuesByPhase.computeIfAbsent(phase, _ -> new TreeMap<>());
  }
}
