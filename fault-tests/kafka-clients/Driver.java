import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Drives kafka-clients; see README.md. */
public final class Driver {
  private static final BufferedReader INPUT = new BufferedReader(
      new InputStreamReader(System.in, StandardCharsets.UTF_8));

  private static long nextOffset = -1;

  public static void main(String[] arguments) throws IOException {
    Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", arguments[1]));
    Arrays.stream(arguments).map(argument -> argument.split("=", 2)).filter(parts -> parts.length == 2)
        .forEach(parts -> settings.put(parts[0], parts[1]));
    try {
      if (arguments[0].equals("produce")) {
        produceRecords(settings, arguments[2]);
      } else {
        settings.put("group.id", arguments[3]);
        consumeRecords(settings, arguments[2]);
      }
    } catch (RuntimeException e) {
      exitWithError(e);
    }
  }

  private static void produceRecords(Map<String, Object> settings, String topic) throws IOException {
    try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      if (settings.containsKey("transactional.id")) {
        producer.initTransactions();
      }
      long count = 0;
      for (String line; (line = INPUT.readLine()) != null;) {
        String[] fields = line.split(" ");
        var record = new ProducerRecord<>(topic, null, Long.valueOf(fields[0]), decode(fields[1]), decode(fields[2]));
        for (int index = 3; index < fields.length; index += 2) {
          record.headers().add(fields[index], decode(fields[index + 1]));
        }
        long recordIndex = count++;
        producer.send(record, (metadata, error) -> {
          if (error != null) {
            exitWithError(error);
          }
          System.out.println("acknowledged " + recordIndex + " " + metadata.offset());
        });
      }
    }
  }

  private static void consumeRecords(Map<String, Object> settings, String topic) {
    Queue<String> commits = new ConcurrentLinkedQueue<>();
    Thread inputReader = Thread.ofPlatform().daemon().start(() -> INPUT.lines().forEach(commits::add));
    try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(List.of(topic), new ConsumerRebalanceListener() {
        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
          nextOffset = -1;
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
          System.out.println("assigned");
        }
      });
      while (inputReader.isAlive()) {
        for (var record : consumer.poll(Duration.ofMillis(50))) {
          StringBuilder line = new StringBuilder("record " + record.offset() + " " + record.timestamp() + " "
              + encode(record.key()) + " " + encode(record.value()));
          record.headers().forEach(header -> line.append(" " + header.key() + " " + encode(header.value())));
          System.out.println(line);
          nextOffset = record.offset() + 1;
        }
        for (String offset; (offset = commits.poll()) != null;) {
          System.out.println(commitOffset(consumer, topic, Long.parseLong(offset)) ? "committed" : "uncommitted");
        }
      }
    }
  }

  private static boolean commitOffset(KafkaConsumer<?, ?> consumer, String topic, long offset) {
    if (offset > nextOffset) {
      return false;
    }
    try {
      consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)));
      return true;
    } catch (KafkaException _) {
      return false;
    }
  }

  private static byte[] decode(String text) {
    return text.equals("-") ? null : text.equals("=") ? new byte[0] : Base64.getDecoder().decode(text);
  }

  private static String encode(byte[] bytes) {
    return bytes == null ? "-" : bytes.length == 0 ? "=" : Base64.getEncoder().encodeToString(bytes);
  }

  private static void exitWithError(Exception error) {
    System.out.println("error " + (error + " " + error.getCause()).replace('\n', ' '));
    Runtime.getRuntime().halt(1);
  }
}
