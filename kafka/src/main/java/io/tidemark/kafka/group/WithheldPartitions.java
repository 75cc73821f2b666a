package io.tidemark.kafka.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.kafka.wire.FieldReader;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.Partitions;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The partitions that no member of a generation gets, because they have no majority. A client reads none of its
 * partitions until it has the committed offsets of all, so one such partition would stop the others.
 *
 * @param logNames the names of the partitions' logs, as in {@code orders:3}
 */
record WithheldPartitions(Set<String> logNames) {
  static final WithheldPartitions NONE = new WithheldPartitions(Set.of());

  /** Other assignors, such as that of Kafka Streams, repeat the assignment in their user data. */
  private static final Set<String> PLAIN_ASSIGNORS =
      Set.of("range", "roundrobin", "sticky", "cooperative-sticky", "RoundRobinAssigner");

  /** Returns whether the members of each of these assignors accept a part of what their leader has assigned. */
  static boolean isSupportedBy(Collection<String> protocols) {
    return PLAIN_ASSIGNORS.containsAll(protocols);
  }

  /** Returns an assignment of the consumer protocol without these partitions, or none if it is malformed. */
  byte[] filterAssignment(byte[] assignment) {
    if (logNames.isEmpty() || assignment.length == 0) {
      return assignment;
    }
    ByteBuf input = Unpooled.wrappedBuffer(assignment);
    FieldReader reader = new FieldReader(input);
    ByteBuf output = Unpooled.wrappedBuffer(new byte[assignment.length]).clear();
    try {
      output.writeShort(reader.readShort());
      List<Map.Entry<String, List<Integer>>> topics =
          reader.readArray(() -> Map.entry(reader.readString(), reader.readArray(reader::readInt)));
      output.writeInt(topics.size());
      topics.forEach(topic -> writeTopic(output, topic.getKey(), topic.getValue()));
      return ByteBufUtil.getBytes(output.writeBytes(input));
    } catch (MalformedDataException | IndexOutOfBoundsException | IllegalArgumentException _) {
      return Member.NO_BYTES;
    }
  }

  private void writeTopic(ByteBuf output, String topic, List<Integer> partitions) {
    byte[] name = topic.getBytes(StandardCharsets.UTF_8);
    List<Integer> kept = partitions.stream()
        .filter(partition -> !logNames.contains(Partitions.formatName(topic, partition))).toList();
    output.writeShort(name.length).writeBytes(name).writeInt(kept.size());
    kept.forEach(output::writeInt);
  }
}
