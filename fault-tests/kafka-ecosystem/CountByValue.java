import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;

/** Counts the records of topic "words" by value into topic "counts". Arguments: BOOTSTRAP STATE_DIRECTORY. */
public final class CountByValue {
  public static void main(String[] arguments) {
    Properties properties = new Properties();
    properties.put("application.id", "count-by-value");
    properties.put("bootstrap.servers", arguments[0]);
    properties.put("state.dir", arguments[1]);
    properties.put("default.key.serde", Serdes.StringSerde.class);
    properties.put("default.value.serde", Serdes.StringSerde.class);
    StreamsBuilder builder = new StreamsBuilder();
    builder.<String, String>stream("words").groupBy((key, value) -> value).count().toStream()
        .mapValues(count -> count.toString()).to("counts");
    new KafkaStreams(builder.build(), properties).start();
  }
}
