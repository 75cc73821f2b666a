package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.FilterArguments;
import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.api.TextArguments;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.Response;
import java.util.List;

/** The operations of {@code tidemark consumer}. */
public final class ConsumerRoutes {
  private ConsumerRoutes() {}

  public static List<Route> listRoutes() {
    return List.of(
        Route.of("GET /api/v1/logs/{log}/consumers", ConsumerRoutes::listConsumers),
        Route.of("POST /api/v1/logs/{log}/consumers", ConsumerRoutes::registerConsumer)
            .withFields("name", "from", "evictable", "snapshot_kind", "owner", "key", "key_prefix", "header", "shard",
                "shards", "position_token", "log_id", "epoch"),
        Route.of("DELETE /api/v1/logs/{log}/consumers/{name}", ConsumerRoutes::unregisterConsumer)
            .withQuery("position_token", "log_id", "epoch"),
        Route.of("POST /api/v1/logs/{log}/consumers/{name}/checkpoint", ConsumerRoutes::moveCheckpoint)
            .withFields("offset", "position_token", "log_id", "epoch"),
        Route.of("POST /api/v1/logs/{log}/consumers/{name}/rewind", ConsumerRoutes::rewindConsumer)
            .withFields("offset"),
        Route.of("POST /api/v1/logs/{log}/consumers/{name}/resume", ConsumerRoutes::resumeConsumer)
            .withFields("suspension_id"),
        Route.of("POST /api/v1/logs/{log}/consumers/{name}/evict", ConsumerRoutes::evictConsumer)
            .withFields("reason", "dry_run", "position_token", "log_id", "epoch"));
  }

  private static void listConsumers(Call call) {
    call.sendArray(call.getAdmin().listConsumers(call.getLogName()), JsonObject::fromRecord);
  }

  private static void registerConsumer(Call call) {
    Arguments arguments = call.getArguments();
    var registration = new ConsumerRegistration(getConsumerName(call),
        arguments.requireValue("from", TextArguments::parseStartOffset), arguments.isSet("evictable"),
        arguments.findText("snapshot_kind").orElse(""), arguments.findText("owner").orElse(""),
        ReadRoute.parseFilter(arguments), arguments.findValue("shards", FilterArguments::parseShardCount).orElse(0));
    call.sendObject(HttpResponseStatus.CREATED,
        Results.convertLogResult(call.getLogName(),
            call.getClient().getAdmin(ExpectedState.getToken(call)).registerConsumer(call.getLogName(), registration)));
  }

  private static void unregisterConsumer(Call call) {
    getConsumerAdmin(call).unregisterConsumer(call.getLogName(), getConsumerName(call));
    call.sendObject(Results.convertUnregistration(call.getLogName(), getConsumerName(call)));
  }

  private static void moveCheckpoint(Call call) {
    long offset = call.getArguments().requireNumber("offset");
    String name = getConsumerName(call);
    TidemarkAdmin admin = call.getClient().getAdmin(ExpectedState.requireRead(call, name));
    long storedOffset = offset == 0 ? admin.resolveLog(call.getLogName()).resolveOffset(offset) : offset;
    admin.checkpointConsumer(call.getLogName(), name, offset);
    call.sendObject(Results.convertCheckpoint(call.getLogName(), name, storedOffset));
  }

  private static void rewindConsumer(Call call) {
    long offset = call.getArguments().requireNumber("offset");
    call.sendObject(Results.convertRewind(call.getLogName(),
        call.getAdmin().rewindConsumer(call.getLogName(), getConsumerName(call), offset)));
  }

  private static void resumeConsumer(Call call) {
    String name = getConsumerName(call);
    call.sendObject(Results.convertLogResult(call.getLogName(), call.getArguments().findNumber("suspension_id")
        .map(suspensionId -> call.getAdmin().resumeConsumer(call.getLogName(), name, suspensionId))
        .orElseGet(() -> call.getAdmin().resumeConsumer(call.getLogName(), name))));
  }

  private static void evictConsumer(Call call) {
    boolean dryRun = call.getArguments().isSet("dry_run");
    Response.Eviction eviction = dryRun
        ? call.getAdmin().previewEviction(call.getLogName(), getConsumerName(call))
        : getConsumerAdmin(call).evictConsumer(call.getLogName(), getConsumerName(call),
            call.getArguments().requireValue("reason", reason -> reason));
    call.sendObject(Results.convertEviction(call.getLogName(), eviction, dryRun));
  }

  private static TidemarkAdmin getConsumerAdmin(Call call) {
    return call.getClient().getAdmin(ExpectedState.requireConsumer(call, getConsumerName(call)));
  }

  private static String getConsumerName(Call call) {
    return call.getArguments().requireValue("name", name -> ShardNames.requireValidName("name", name));
  }
}
