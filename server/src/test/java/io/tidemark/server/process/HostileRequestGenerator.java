package io.tidemark.server.process;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.codec.MessageGenerator;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.record.RecordBatchBuilder;
import java.lang.reflect.RecordComponent;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Generates requests whose components are a mix of plausible and arbitrary values. Entirely random requests would all
 * fail the first check, so identifiers are also taken from the node's earlier responses.
 */
final class HostileRequestGenerator extends MessageGenerator {
  private static final List<Class<?>> REQUEST_TYPES = findVariants(Message.class).stream()
      .filter(type -> !Response.class.isAssignableFrom(type) && !PeerMessage.class.isAssignableFrom(type)).toList();
  private static final List<Long> BOUNDARY_NUMBERS = List.of(-3L, -2L, -1L, 0L, 1L, 100L, 1L << 20, 1L << 40,
      (long) Integer.MIN_VALUE, (long) Integer.MAX_VALUE, Long.MAX_VALUE / 128, Long.MAX_VALUE - 1, Long.MAX_VALUE);
  private static final List<String> NAMES = List.of("first", "second", "third", "n".repeat(Limits.MAX_NAME_LENGTH));
  private static final List<String> HOSTILE_TEXTS = List.of("", "../identity", "%s%n", "t".repeat(3000),
      "t".repeat(Limits.MAX_REQUEST_MESSAGE_BYTES), "snapshot-1", "\uD800");
  private static final List<String> SETTING_VALUES = List.of("auto", "1", "-1", "0", "100", "4KiB", "1MiB", "16MiB",
      "1GiB", Long.toString(Long.MAX_VALUE / 128), "99999999999999999999TiB", "position", "required", "first,second",
      "");
  private static final List<Integer> CHUNK_SIZES = List.of(0, 100, 100, 200);

  private long targetLogId;
  private long createdLogId = -1;
  private long sessionId;
  private long nextSequence;
  private long snapshotId;

  HostileRequestGenerator(long seed) {
    super(seed);
  }

  static List<Class<?>> getRequestTypes() {
    return REQUEST_TYPES;
  }

  /** Sets the log that most of the following requests address, so that they can build on each other. */
  void setTargetLogId(long logId) {
    targetLogId = logId;
  }

  Message generateRequest() {
    // Commands and queries have as many variants as all other requests together.
    return (Message) generateValue(random.nextBoolean()
        ? chooseElement(REQUEST_TYPES)
        : chooseElement(List.of(LogRequest.Control.class, LogRequest.Control.class, LogRequest.Control.class,
            LogRequest.Inspect.class, LogRequest.Append.class, LogRequest.Append.class,
            SnapshotRequest.WriteSnapshotChunk.class, SnapshotRequest.FinishSnapshot.class)));
  }

  ByteBuf generatePayload(Message request) {
    if (request instanceof LogRequest.Append && random.nextInt(10) > 0) {
      RecordBatchBuilder builder = new RecordBatchBuilder(Unpooled.buffer());
      for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
        builder.addRecord(generateNumber(), null, random.nextBoolean() ? null : new byte[random.nextInt(5000)],
            List.of());
      }
      return builder.finishBatch();
    }
    return Unpooled.wrappedBuffer(new byte[chooseElement(CHUNK_SIZES)]);
  }

  void learnIdentifiers(Response response) {
    switch (response) {
      case Response.LogLocation log -> createdLogId = log.logId();
      case SessionResponse.SessionOpened session -> {
        sessionId = session.sessionId();
        nextSequence = 0;
      }
      case SessionResponse.Appended _ -> nextSequence++;
      case SnapshotResponse.UploadOpened upload -> snapshotId = upload.snapshotId();
      default -> {
      }
    }
  }

  @Override
  protected Object generateComponent(RecordComponent component) {
    Class<?> type = component.getType();
    boolean isPlausible = random.nextInt(5) > 0;
    if (type == long.class) {
      return isPlausible ? generatePlausibleNumber(component) : generateNumber();
    }
    if (type == int.class) {
      return isPlausible ? random.nextInt(3) : (int) generateNumber();
    }
    if (type == String.class && isPlausible) {
      return component.getName().equals("sha256")
          ? HexFormat.of().formatHex(Checksums.createSha256().digest(new byte[chooseElement(CHUNK_SIZES)]))
          : chooseElement(NAMES);
    }
    if (type == String.class && random.nextBoolean()) {
      return chooseElement(HOSTILE_TEXTS);
    }
    if (type == Map.class && isPlausible && !component.getName().equals("headerValues")) {
      return Map.of(chooseElement(List.copyOf(LogSettings.DEFAULTS.toMap().keySet())), chooseElement(SETTING_VALUES));
    }
    if (component.getGenericType().getTypeName().equals("java.util.List<java.lang.Integer>") && isPlausible) {
      return Collections.nCopies(random.nextInt(3), 1);
    }
    return super.generateComponent(component);
  }

  private long generatePlausibleNumber(RecordComponent component) {
    return switch (component.getName()) {
      case "logId" -> component.getDeclaringRecord() == NodeRequest.DeleteLog.class ? createdLogId : targetLogId;
      case "sessionId" -> sessionId;
      case "snapshotId" -> snapshotId;
      case "token" -> random.nextLong();
      case "sequence" -> nextSequence + random.nextInt(4) / 3;
      case "epoch" -> random.nextInt(3);
      case "firstNumber", "lastNumber" -> random.nextInt(4) > 0 ? LogRequest.NO_NUMBER : generateNumber();
      case "position" -> random.nextInt(4) > 0 ? 0 : 100;
      case "sizeBytes" -> chooseElement(CHUNK_SIZES);
      default -> random.nextBoolean() ? random.nextInt(10) : random.nextInt(300);
    };
  }

  private long generateNumber() {
    return random.nextBoolean() ? chooseElement(BOUNDARY_NUMBERS) : (Long) generateValue(long.class);
  }
}
