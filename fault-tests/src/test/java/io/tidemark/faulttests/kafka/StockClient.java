package io.tidemark.faulttests.kafka;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The client libraries, with the settings that docs/guide/kafka.md gives for each. */
public enum StockClient {
  JAVA, LIBRDKAFKA, DEBIAN_LIBRDKAFKA, KAFKAJS;

  private static final Path DRIVERS = Path.of(System.getProperty("tidemark.home"), "fault-tests", "kafka-clients");
  /** With {@code -DkafkaDefaultTimeouts=true}, the clients keep their own timeouts and retry limits. */
  private static final boolean HAS_DEFAULT_TIMEOUTS = Boolean.getBoolean("kafkaDefaultTimeouts");

  /** Short timeouts make a client leave a paused node, and retry requests that the node handles later. */
  public ClientProcess startProducer(String bootstrap, String log, String... extraSettings) {
    return startDriver(List.of("produce", bootstrap, log), switch (this) {
      case JAVA -> List.of();
      case LIBRDKAFKA, DEBIAN_LIBRDKAFKA -> List.of("enable.idempotence=true");
      case KAFKAJS -> List.of("idempotent=true", "maxInFlightRequests=1");
    }, switch (this) {
      case JAVA -> List.of("request.timeout.ms=2000");
      case LIBRDKAFKA, DEBIAN_LIBRDKAFKA -> List.of("socket.timeout.ms=2000");
      case KAFKAJS -> List.of("requestTimeout=2000", "retry={\"retries\":100,\"maxRetryTime\":1000}");
    }, extraSettings);
  }

  public ClientProcess startConsumer(String bootstrap, String log, String group, String... extraSettings) {
    return startDriver(List.of("consume", bootstrap, log, group), switch (this) {
      case JAVA -> List.of("enable.auto.commit=false");
      case LIBRDKAFKA, DEBIAN_LIBRDKAFKA -> List.of("enable.auto.commit=false", "check.crcs=true");
      case KAFKAJS -> List.of();
    }, switch (this) {
      case JAVA -> List.of("request.timeout.ms=2000", "session.timeout.ms=6000", "heartbeat.interval.ms=1000");
      case LIBRDKAFKA, DEBIAN_LIBRDKAFKA -> List.of("socket.timeout.ms=2000", "session.timeout.ms=6000",
          "heartbeat.interval.ms=1000");
      case KAFKAJS -> List.of("sessionTimeout=6000", "heartbeatInterval=1000", "maxWaitTimeInMs=500",
          "retry={\"retries\":100,\"maxRetryTime\":1000}");
    }, extraSettings);
  }

  ClientProcess startDriver(List<String> action, List<String> settings, List<String> timeouts,
      String... extraSettings) {
    List<String> arguments = Stream
        .of(action, settings, HAS_DEFAULT_TIMEOUTS ? List.<String>of() : timeouts, List.of(extraSettings))
        .flatMap(List::stream).toList();
    List<String> program = switch (this) {
      case JAVA -> ClientProcess.createJavaCommand(DRIVERS + "/Driver.java", List.of());
      case LIBRDKAFKA -> List.of(ClientProcess.INSTALL_DIRECTORY + "/python/bin/python", DRIVERS + "/driver.py");
      case DEBIAN_LIBRDKAFKA -> List.of("/usr/bin/python3", DRIVERS + "/driver.py");
      case KAFKAJS -> List.of("node", DRIVERS + "/driver.js");
    };
    return new ClientProcess(Stream.concat(program.stream(), arguments.stream()).toList());
  }
}
