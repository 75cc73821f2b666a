package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.api.TextArguments;
import io.tidemark.client.ConsumerRead;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import java.util.List;
import java.util.OptionalLong;

/** The operations of {@code tidemark consumer}. */
public final class ConsumerRoutes {
  private ConsumerRoutes() {}

  public static List<Route> listRoutes(OffsetReads offsetReads) {
    return List.of(
        Route.of("GET /api/v1/logs/{log}/consumers", ConsumerRoutes::listConsumers),
        Route.of("POST /api/v1/logs/{log}/consumers", ConsumerRoutes::registerConsumer)
            .withFields("name", "from", "evictable", "snapshot_kind", "owner"),
        Route.of("DELETE /api/v1/logs/{log}/consumers/{name}", ConsumerRoutes::unregisterConsumer),
        Route.of("POST /api/v1/logs/{log}/consumers/{name}/checkpoint", call -> moveCheckpoint(call, offsetReads))
            .withFields("offset", "epoch"),
        Route.of("POST /api/v1/logs/{log}/consumers/{name}/rewind", ConsumerRoutes::rewindConsumer)
            .withFields("offset"),
        Route.of("POST /api/v1/logs/{log}/consumers/{name}/evict", ConsumerRoutes::evictConsumer)
            .withFields("reason", "dry_run"));
  }

  private static void listConsumers(Call call) {
    call.sendArray(call.getAdmin().listConsumers(call.getLogName()), JsonObject::fromRecord);
  }

  private static void registerConsumer(Call call) {
    Arguments arguments = call.getArguments();
    var registration = new ConsumerRegistration(getConsumerName(call),
        arguments.requireValue("from", TextArguments::parseStartOffset), arguments.isSet("evictable"),
        arguments.findText("snapshot_kind").orElse(""), arguments.findText("owner").orElse(""));
    call.sendObject(HttpResponseStatus.CREATED,
        Results.convertLogResult(call.getLogName(), call.getAdmin().registerConsumer(call.getLogName(), registration)));
  }

  private static void unregisterConsumer(Call call) {
    call.getAdmin().unregisterConsumer(call.getLogName(), getConsumerName(call));
    call.sendObject(Results.convertUnregistration(call.getLogName(), getConsumerName(call)));
  }

  private static void moveCheckpoint(Call call, OffsetReads offsetReads) {
    long offset = call.getArguments().requireNumber("offset");
    OptionalLong epoch = call.getArguments().findNumber("epoch").map(OptionalLong::of).orElse(OptionalLong.empty());
    String name = getConsumerName(call);
    try {
      call.getAdmin().checkpointConsumer(call.getLogName(), name, offset, epoch);
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.CONSUMER_FENCED || epoch.isPresent()) {
        throw e;
      }
      ConsumerRead read = call.getAdmin().beginConsumerRead(call.getLogName(), name).orElseThrow(() -> e);
      var readerKey = new OffsetReads.ReaderKey(call.getLogName(), call.getIdentity());
      var fence = new OffsetReads.Fence(name, read.getEpoch(), read.getCheckpointOffset(), read.findKeptEndOffset());
      long coveredEndOffset = offsetReads.findCoveredEndOffset(readerKey, fence, range -> isCurrent(call, range));
      if (offset < read.getCheckpointOffset() || offset > coveredEndOffset) {
        throw e;
      }
      call.getAdmin().checkpointConsumer(call.getLogName(), name, offset, OptionalLong.of(read.getEpoch()));
    }
    call.sendObject(Results.convertCheckpoint(call.getLogName(), name, offset));
  }

  private static boolean isCurrent(Call call, OffsetReads.Range range) {
    ReadOptions end = ReadOptions.fromOffset(range.endOffset()).history(range.history());
    try (var _ = call.getClient().openReader(call.getLogName(), end)) {
      return true;
    } catch (TidemarkException e) {
      return switch (e.getCode()) {
        case HISTORY_DIVERGED, OFFSET_OUT_OF_RANGE, BELOW_FLOOR, UNKNOWN_LOG -> false;
        default -> throw e;
      };
    }
  }

  private static void rewindConsumer(Call call) {
    long offset = call.getArguments().requireNumber("offset");
    call.sendObject(Results.convertLogResult(call.getLogName(),
        call.getAdmin().rewindConsumer(call.getLogName(), getConsumerName(call), offset)));
  }

  private static void evictConsumer(Call call) {
    boolean dryRun = call.getArguments().isSet("dry_run");
    Response.Eviction eviction = dryRun
        ? call.getAdmin().previewEviction(call.getLogName(), getConsumerName(call))
        : call.getAdmin().evictConsumer(call.getLogName(), getConsumerName(call),
            call.getArguments().requireValue("reason", reason -> reason));
    call.sendObject(Results.convertEviction(call.getLogName(), eviction, dryRun));
  }

  private static String getConsumerName(Call call) {
    return call.getArguments().requireName("name");
  }
}
