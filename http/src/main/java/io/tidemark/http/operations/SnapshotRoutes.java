package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.tidemark.api.JsonObject;
import io.tidemark.http.exchange.Exchange;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.MediaTypes;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;

/** The operations of {@code tidemark snapshot}. Content is streamed in constant memory. */
public final class SnapshotRoutes {
  /** The chunks that one transfer has in flight, and their copies. */
  private static final long TRANSFER_BYTES = 8 << 20;

  private final MemoryBudget memory;

  public SnapshotRoutes(MemoryBudget memory) {
    this.memory = memory;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.of("GET /api/v1/logs/{log}/snapshots", SnapshotRoutes::listSnapshots),
        Route.of("POST /api/v1/logs/{log}/snapshots", this::uploadSnapshot)
            .withQuery("position_token", "log_id", "offset", "kind", "sha256")
            .withStream(MediaTypes.BYTES),
        Route.of("POST /api/v1/logs/{log}/external-snapshots", SnapshotRoutes::publishExternalSnapshot)
            .withFields("position_token", "log_id", "offset", "kind", "uri", "size", "sha256"),
        Route.of("GET /api/v1/logs/{log}/snapshots/{id}/content", this::downloadSnapshot));
  }

  private static void listSnapshots(Call call) {
    call.sendArray(call.getClient().getSnapshots().listSnapshots(call.getLogName()), JsonObject::fromRecord);
  }

  private void uploadSnapshot(Call call) {
    Exchange exchange = call.getExchange();
    long sizeBytes = HttpUtil.getContentLength(exchange.getRequest(), -1L);
    if (sizeBytes < 0) {
      throw new HttpFailure(HttpResponseStatus.LENGTH_REQUIRED, ErrorCode.INVALID_ARGUMENT.name(),
          "Content-Length is required, because the log reserves the snapshot's space first; upload a file, not a pipe");
    }
    Optional<String> sha256 = call.getArguments().findText("sha256");
    if (sha256.filter(String::isEmpty).isPresent()) {
      throw new IllegalArgumentException("sha256 is empty; pass the 64 hexadecimal digits that the writer computed");
    }
    try (MemoryBudget.Reservation reservation = memory.openReservation(call.getIdentity())) {
      reservation.addBytes(Math.min(sizeBytes, TRANSFER_BYTES));
      SnapshotInfo snapshot =
          call.getClient().getSnapshots(ExpectedState.requireLog(call)).publishSnapshot(call.getLogName(),
              call.getArguments().requireNumber("offset"), getKind(call), exchange.getRequestBody(), sizeBytes,
              sha256.orElse(""));
      call.sendObject(HttpResponseStatus.CREATED, JsonObject.fromRecord(snapshot));
    }
  }

  private static void publishExternalSnapshot(Call call) {
    Arguments arguments = call.getArguments();
    SnapshotInfo snapshot =
        call.getClient().getSnapshots(ExpectedState.requireLog(call)).publishExternalSnapshot(call.getLogName(),
            arguments.requireNumber("offset"), getKind(call), arguments.requireValue("uri", uri -> uri),
            arguments.findValue("size", Units::parseSize).orElse(0L), arguments.findText("sha256").orElse(""));
    call.sendObject(HttpResponseStatus.CREATED, JsonObject.fromRecord(snapshot));
  }

  private void downloadSnapshot(Call call) {
    Exchange exchange = call.getExchange();
    try (MemoryBudget.Reservation reservation = memory.openReservation(call.getIdentity())) {
      call.getClient().getSnapshots().fetchSnapshot(call.getLogName(), call.getArguments().requireNumber("id"),
          snapshot -> {
            reservation.addBytes(Math.min(snapshot.sizeBytes(), TRANSFER_BYTES));
            OutputStream body = exchange.startResponse(HttpResponseStatus.OK, MediaTypes.BYTES);
            exchange.getResponseHeaders().set(HttpHeaderNames.CONTENT_LENGTH, snapshot.sizeBytes());
            return body;
          });
    }
  }

  private static String getKind(Call call) {
    return call.getArguments().findText("kind").orElse(SnapshotInfo.DEFAULT_KIND);
  }
}
