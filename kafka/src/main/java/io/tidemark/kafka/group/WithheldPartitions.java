package io.tidemark.kafka.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.kafka.wire.FieldReader;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.Partitions;
import java.nio.charset.StandardCharsets;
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

  /** Another assignor with user data may repeat the assignment there, as that of Kafka Streams does. */
  private static final Set<String> PLAIN_ASSIGNORS =
      Set.of("range", "roundrobin", "sticky", "cooperative-sticky", "RoundRobinAssigner");

  /** Returns whether each assignor of the member accepts a part of what its leader has assigned. */
  static boolean isSupportedBy(JoinRequest request) {
    return request.protocols().keySet().stream().allMatch(protocol -> isSupportedBy(request, protocol));
  }

  static boolean isSupportedBy(JoinRequest request, String protocol) {
    return PLAIN_ASSIGNORS.contains(protocol) || request.protocolType().equals(JoinRequest.CONSUMER_PROTOCOL)
        && lacksUserData(request.protocols().getOrDefault(protocol, Member.NO_BYTES));
  }

  private static boolean lacksUserData(byte[] subscription) {
    FieldReader reader = new FieldReader(Unpooled.wrappedBuffer(subscription));
    try {
      reader.readShort(); // Version.
      reader.readArray(reader::readString);
      return reader.readInt() <= 0;
    } catch (MalformedDataException _) {
      return false;
    }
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
