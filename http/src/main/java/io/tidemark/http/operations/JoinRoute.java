package io.tidemark.http.operations;

import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.ShardedConsumer;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.JsonResponse;
import io.tidemark.http.routing.Route;
import io.tidemark.server.security.Permission;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/**
 * {@code tidemark read --join}, as one request per poll. The client keeps the instance's state, so any node can answer,
 * and sending the state back is what checkpoints the previous records.
 */
public final class JoinRoute {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  /** The client must process a response within its lease. */
  private static final long DEFAULT_LIMIT = 1000;
  /** Holds the state of an instance with the most shards and partitions. */
  private static final int MAX_BODY_BYTES = 1 << 20;
  /** Covers the copies of the state's text, and the shards that it describes. */
  private static final int MEMORY_BYTES_PER_BODY_BYTE = 16;
  private static final Set<String> FIELDS = Set.of("instance", "limit", "base64", "leave");

  private final MemoryBudget memory;
  private final RecordMemory recordMemory;

  public JoinRoute(MemoryBudget memory, RecordMemory recordMemory) {
    this.memory = memory;
    this.recordMemory = recordMemory;
  }

  public Route getRoute() {
    return Route.of("POST /api/v1/logs/{log}/consumers/{name}/join", this::joinConsumer)
        .withFields(FIELDS.toArray(String[]::new)).withDeferredBody();
  }

  private void joinConsumer(Call call) throws IOException {
    // The log checks this too, but only after the body has taken memory from other callers.
    call.requirePermission(Permission.ofCheckpoint(call.getLogName(), call.getArguments().requireName("name")));
    try (MemoryBudget.Reservation reservation = memory.openReservation(call.getIdentity())) {
      call.getArguments().readFields(
          new RecordParser.MeteredStream(call.getExchange().getRequestBody(), reservation, MEMORY_BYTES_PER_BODY_BYTE),
          FIELDS, MAX_BODY_BYTES);
      int partitionCount = call.getAdmin().getPartitionCount(call.getLogName());
      reservation.addPartitions(partitionCount);
      pollShards(call, partitionCount > 0);
    }
  }

  private void pollShards(Call call, boolean isPartitioned) {
    Arguments arguments = call.getArguments();
    var lines = new RecordLines(call, recordMemory, arguments.findNumber("limit").orElse(DEFAULT_LIMIT));
    boolean isLeaving = arguments.isSet("leave");
    String state = arguments.findText("instance").orElse("");
    try (ShardedConsumer consumer = call.getClient().joinConsumer(call.getLogName(),
        ReadOptions.fromCheckpoint(arguments.requireName("name")), state,
        recordMemory.createReadMemory(call.getExchange()))) {
      JsonResponse response;
      long endOffset = Long.MAX_VALUE;
      try {
        if (isLeaving) {
          consumer.checkpoint();
          writeState(call.startLines(), "", List.of(), List.of());
          return;
        }
        RecordBatch batch = consumer.poll(POLL_TIMEOUT);
        response = lines.start();
        if (!batch.isEmpty()) {
          endOffset = lines.writeRecords(isPartitioned ? OptionalInt.of(consumer.getPartition()) : OptionalInt.empty(),
              batch, consumer.getPositionToken());
        }
      } catch (RuntimeException e) {
        // The client still has the state, and may repeat the request. Closing would release its shards.
        if (!state.isEmpty()) {
          consumer.suspend(Long.MAX_VALUE);
        }
        throw e;
      }
      List<Integer> shards = consumer.listShards();
      writeState(response, consumer.suspend(endOffset), shards, consumer.listUncommittedShards());
    }
  }

  private static void writeState(JsonResponse lines, String instance, List<Integer> shards,
      List<Integer> uncommittedShards) {
    lines.writeLine(generator -> {
      generator.writeStartObject().writeStringProperty("instance", instance).writeArrayPropertyStart("shards");
      shards.forEach(generator::writeNumber);
      generator.writeEndArray().writeArrayPropertyStart("uncommitted_shards");
      uncommittedShards.forEach(generator::writeNumber);
      generator.writeEndArray().writeEndObject();
    });
  }
}
