package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.MissingRange;

/** A read that starts below the floor fails, and the failure names a published snapshot at or above the floor. */
final class BelowFloorNamesSnapshot extends Invariant {
  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    if (response instanceof Failure failure && failure.code() == ErrorCode.BELOW_FLOOR) {
      require(failure.missingRange().filter(range -> isJustified(log, request, range)).isPresent(),
          "%s got %s, but the log has %s", request.message(), failure, log.getRetention());
    } else if (response instanceof ReadResponse.Subscribed subscribed
        && request.message() instanceof LogRequest.Subscribe subscribe) {
      require(subscribe.local() || subscribed.startOffset() >= request.floorOffset(), "%s got %s below the floor %s",
          subscribe, subscribed, request.floorOffset());
    }
  }

  private static boolean isJustified(CommittedLog log, SentRequest request, MissingRange range) {
    if (range.floorOffset() == log.getFirstOffset()) {
      // The offset is of a deleted log, for whose records no snapshot stands.
      return range.fromOffset() > 0 && range.fromOffset() < range.floorOffset();
    }
    // A refused command can name a snapshot that the same task published and then replaced, which no check has seen.
    boolean isCommand = request.message() instanceof LogRequest.Control
        || request.message() instanceof SnapshotRequest.FinishSnapshot;
    return range.fromOffset() < range.floorOffset() && range.floorOffset() <= log.getRetention().floorOffset()
        && range.snapshot().filter(snapshot -> snapshot.offset() >= range.floorOffset()
            && (isCommand || log.wasPublished(snapshot))).isPresent();
  }
}
