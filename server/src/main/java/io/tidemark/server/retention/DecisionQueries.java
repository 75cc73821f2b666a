package io.tidemark.server.retention;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import io.tidemark.server.snapshot.BlobReconciler;
import io.tidemark.server.snapshot.BlobVerifier;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds decision records in the state and in the pages. */
record DecisionQueries(ReplicaAccess replica, BlobVerifier verifier, BlobReconciler reconciler) {
  void listDecisions(long fromId, Responder responder) {
    DecisionLog log = replica.getState().getDecisions();
    long pageIndex = Math.max(log.getFirstPageIndex(), DecisionLog.findPageIndex(fromId));
    Consumer<List<Decision>> respond = decisions -> responder.respond(
        new RetentionResponse.DecisionList(
            decisions.stream().filter(decision -> decision.decisionId() >= fromId).toList()));
    if (pageIndex < log.getNextPageIndex()) {
      readPage(pageIndex, responder, respond);
    } else {
      respond.accept(log.listRecent());
    }
  }

  void findDecision(long offset, Responder responder) {
    DecisionLog log = replica.getState().getDecisions();
    if (replica.getState().isDeleted() && offset >= replica.getState().getFloor().offset()) {
      responder.respond(new RetentionResponse.DecisionList(List.of(log.listRecent().getLast())));
    } else if (offset < 0 || offset >= replica.getState().getFloor().offset()) {
      responder.respond(new RetentionResponse.DecisionList(List.of()));
    } else if (!respondWithCut(log.listRecent(), offset, responder)) {
      searchPages(offset, log.getFirstPageIndex(), log.getNextPageIndex(), responder);
    }
  }

  /** Floors rise along the chain, so this is a binary search of the pages in {@code [fromIndex, toIndex)}. */
  private void searchPages(long offset, long fromIndex, long toIndex, Responder responder) {
    if (fromIndex >= toIndex) {
      // The decision's page has expired.
      responder.respond(new RetentionResponse.DecisionList(List.of()));
      return;
    }
    long middleIndex = (fromIndex + toIndex) >>> 1;
    readPage(middleIndex, responder, decisions -> {
      if (offset < decisions.getFirst().previousFloorOffset()) {
        searchPages(offset, fromIndex, middleIndex, responder);
      } else if (!respondWithCut(decisions, offset, responder)) {
        searchPages(offset, middleIndex + 1, toIndex, responder);
      }
    });
  }

  private static boolean respondWithCut(List<Decision> decisions, long offset, Responder responder) {
    List<Decision> cuts = decisions.stream()
        .filter(decision -> decision.previousFloorOffset() <= offset && offset < decision.floorOffset()).toList();
    if (!cuts.isEmpty()) {
      responder.respond(new RetentionResponse.DecisionList(cuts));
    }
    return !cuts.isEmpty();
  }

  /** Passes a verified page to {@code onRead}, or answers that the client should ask another replica. */
  private void readPage(long pageIndex, Responder responder, Consumer<List<Decision>> onRead) {
    String name = BlobNames.formatPageName(pageIndex);
    reconciler.readBlob(name, 0, BlobVerifier.MAX_PAGE_BYTES,
        content -> content.flatMap(bytes -> decodePage(pageIndex, bytes))
            .filter(decisions -> verifier.findExpectedHash(name).equals(Optional.of(decisions.getLast().hash())))
            .ifPresentOrElse(onRead, () -> responder.respond(
                replica.createFailure(ErrorCode.REPLICA_UNAVAILABLE,
                    name + " is being written, verified or repaired"))));
  }

  private Optional<List<Decision>> decodePage(long pageIndex, ByteBuf bytes) {
    try {
      return Optional.of(DecisionLog.decodePage(pageIndex, ByteBufUtil.getBytes(bytes)));
    } catch (MalformedDataException e) {
      reconciler.reportDamage(BlobNames.formatPageName(pageIndex));
      return Optional.empty();
    }
  }
}
