package io.tidemark.server.lookup;

import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Answers a replica's {@link Query.FindTimestamp} one at a time, which bounds their memory. Used on its event loop. */
public final class TimestampLookups {
  private record Request(long minTimestamp, Responder responder) {}

  private final ReplicaContext context;
  private final Deque<Request> requests = new ArrayDeque<>();
  private final ScannedRanges scannedRanges = new ScannedRanges();
  private @Nullable UnindexedTimestamps unindexed;

  public TimestampLookups(ReplicaContext context) {
    this.context = context;
  }

  /** Responds with the first record whose timestamp is at least {@code minTimestamp}. */
  public void findRecord(long minTimestamp, Responder responder) {
    if (minTimestamp < 0) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, "minTimestamp=" + minTimestamp + " is negative"));
      return;
    }
    requests.add(new Request(minTimestamp, responder));
    if (requests.size() == 1) {
      startLookup();
    }
  }

  private void startLookup() {
    LogTail storedStart = getStoredStart();
    if (unindexed == null || unindexed.getEndOffset() < storedStart.getEndOffset()) {
      unindexed = new UnindexedTimestamps(storedStart);
    }
    scannedRanges.removeRangesBelow(storedStart.getEndOffset());
    new TimestampLookup(context, unindexed, scannedRanges, requests.getFirst().minTimestamp(), response -> {
      // A lookup that a deletion has overtaken is repeated, since its record may still be stored.
      if (!(response instanceof Failure) || storedStart.equals(getStoredStart())) {
        requests.getFirst().responder().respond(response);
        requests.removeFirst();
      }
      if (!requests.isEmpty()) {
        TimestampLookup.scheduleSlice(context, this::startLookup);
      }
    }).start();
  }

  private LogTail getStoredStart() {
    return context.replica().getRaft().getSegments().getFirstStart();
  }
}
