package io.tidemark.server.metadata;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.Budget;
import io.tidemark.core.retention.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.replica.Responder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The space that the controller holds, or is freeing, for logs that are not in the catalog yet. */
final class SpaceReservations {
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  /** Longer than the steps that follow a grant can take before they time out. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final class Reservation {
    final LogRequest.ReserveSpace request;
    final List<Responder> responders = new ArrayList<>();
    long deadlineNanos;
    long grantedBytes;

    Reservation(LogRequest.ReserveSpace request) {
      this.request = request;
    }

    void answerRequests(Response response) {
      responders.forEach(responder -> responder.respond(response));
      responders.clear();
    }
  }

  private final Map<String, Reservation> reservationsByName = new LinkedHashMap<>();

  void addRequest(LogRequest.ReserveSpace request, Responder responder, long nanoTime) {
    Reservation reservation = reservationsByName.computeIfAbsent(request.name(), _ -> new Reservation(request));
    if (!reservation.request.equals(request)) {
      responder.respond(Failure.of(ErrorCode.OVERLOADED,
          "another creation of log " + Names.quote(request.name()) + " is under way; retry"));
    } else if (reservation.grantedBytes > 0) {
      reservation.deadlineNanos = nanoTime + LIFETIME_NANOS;
      responder.respond(new Response.SpaceReserved(reservation.grantedBytes));
    } else {
      reservation.deadlineNanos = nanoTime + WAIT_TIMEOUT_NANOS;
      reservation.responders.add(responder);
    }
  }

  boolean hasWaitingRequests() {
    return reservationsByName.values().stream().anyMatch(reservation -> reservation.grantedBytes == 0);
  }

  /** Ends the reservation of a log that is now in the catalog, and returns whether its budget came from it. */
  boolean consumeReservation(LogDescriptor log) {
    Reservation reservation = reservationsByName.remove(log.name());
    if (reservation == null) {
      return false;
    }
    reservation.answerRequests(Failure.of(ErrorCode.OVERLOADED, "log '" + log.name() + "' was just created; retry"));
    return reservation.grantedBytes == log.initialBudgetBytes();
  }

  void removeExpired(long nanoTime) {
    reservationsByName.values().removeIf(reservation -> {
      boolean isExpired = nanoTime - reservation.deadlineNanos > 0;
      if (isExpired) {
        reservation.answerRequests(Failure.of(ErrorCode.OVERLOADED, "other logs have not yet released space for log "
            + Names.quote(reservation.request.name()) + "; check that each has a leader with 'log status'"));
      }
      return isExpired;
    });
  }

  void failAll(Failure failure) {
    reservationsByName.values().forEach(reservation -> reservation.answerRequests(failure));
    reservationsByName.clear();
  }

  /** Returns the claims of the granted reservations, and of the first that waits. The others wait for later rounds. */
  List<SpaceDivision.Claim> listClaims() {
    Stream<Reservation> granted = reservationsByName.values().stream().filter(next -> next.grantedBytes > 0);
    return Stream.concat(granted, findFirstWaiting().stream()).map(reservation -> {
      LogRequest.ReserveSpace request = reservation.request;
      // A grant cannot be changed until the log exists, so it counts as a fixed budget.
      long bytes = reservation.grantedBytes;
      return new SpaceDivision.Claim(request.name(), request.voters(), bytes > 0 ? bytes : request.maxBytes(), bytes,
          bytes, 0, 0, 0);
    }).toList();
  }

  /**
   * Grants or refuses the first waiting request if {@code allocation}, which is its own, allows that.
   *
   * @param isFinal whether the division rests on complete information, so that it can justify a refusal
   * @return whether the request is answered
   */
  boolean answerFirstWaiting(SpaceDivision.Allocation allocation, boolean isFinal, long nanoTime) {
    Reservation reservation = findFirstWaiting().orElseThrow();
    long requiredBytes = Math.max(Budget.MIN_BYTES, reservation.request.maxBytes());
    if (allocation.nextBytes() >= Math.max(requiredBytes, allocation.targetBytes() / 2)) {
      reservation.grantedBytes = allocation.nextBytes();
      reservation.deadlineNanos = nanoTime + LIFETIME_NANOS;
      reservation.answerRequests(new Response.SpaceReserved(reservation.grantedBytes));
      return true;
    }
    if (allocation.targetBytes() < requiredBytes && isFinal) {
      reservationsByName.remove(reservation.request.name());
      reservation.answerRequests(Failure.of(ErrorCode.DISK_FULL, "log " + Names.quote(reservation.request.name())
          + " needs " + Units.formatSize(requiredBytes) + ", but a node can make room for only "
          + Units.formatSize(allocation.targetBytes()) + "; lower max-bytes, or see 'tidemark retention explain'"));
      return true;
    }
    return false;
  }

  /** Returns whether a grant is outstanding. It will become a log that can shrink, or lapse. */
  boolean hasSharingGrants() {
    return reservationsByName.values().stream().anyMatch(next -> next.grantedBytes > 0 && next.request.maxBytes() == 0);
  }

  private Optional<Reservation> findFirstWaiting() {
    return reservationsByName.values().stream().filter(reservation -> reservation.grantedBytes == 0).findFirst();
  }
}
