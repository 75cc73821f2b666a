package io.tidemark.api;

import io.tidemark.client.AppendException;
import io.tidemark.client.PartitionOffset;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.LostPosition;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A failed operation, in the form in which users see it. */
public class OperationFailure extends RuntimeException {
  private final String code;
  private final JsonObject details;

  /** Creates a failure whose {@code code} appears under the JSON key {@code error}. */
  public OperationFailure(String code, String message) {
    this(code, message, new JsonObject());
  }

  /** Creates a failure whose JSON form also has the fields of {@code details}. */
  public OperationFailure(String code, String message, JsonObject details) {
    super(message);
    this.code = code;
    this.details = details;
  }

  protected OperationFailure(OperationFailure original) {
    this(original.code, String.valueOf(original.getMessage()), original.details);
  }

  /** Converts a failure of the client library. */
  public static OperationFailure fromException(TidemarkException exception) {
    Failure failure = exception.getFailure();
    return new OperationFailure(failure.code().name(), failure.message(),
        failure.missingRange().map(OperationFailure::convertMissingRange)
            .or(() -> failure.lostPosition().map(OperationFailure::convertLostPosition)).orElseGet(JsonObject::new));
  }

  /** Converts the failure of the record at {@code lineNumber}, counted from 1, of an append's input. */
  public static OperationFailure fromFailedLine(AppendException failure, long lineNumber) {
    String outcome = failure.isDefinitelyAbsent() ? "No later line was stored." : "Later lines may be stored too.";
    return new OperationFailure(failure.getCode().name(),
        "line " + lineNumber + ": " + failure.getMessage() + ". " + outcome,
        new JsonObject().put("line", lineNumber).put("definitely_absent", failure.isDefinitelyAbsent()));
  }

  /**
   * Like {@link #fromFailedLine}, for a partitioned log, whose other partitions may have stored later lines. It waits
   * for {@code laterResults}, which are those of all later lines that were submitted.
   */
  public static OperationFailure fromFailedLine(AppendException failure, long lineNumber,
      List<CompletableFuture<PartitionOffset>> laterResults) {
    List<Long> storedLines = new ArrayList<>();
    boolean isAbsent = failure.isDefinitelyAbsent();
    for (int index = 0; index < laterResults.size(); index++) {
      try {
        laterResults.get(index).join();
        storedLines.add(lineNumber + 1 + index);
      } catch (CompletionException e) {
        isAbsent &= !(e.getCause() instanceof AppendException later) || later.isDefinitelyAbsent();
      }
    }
    if (isAbsent && storedLines.isEmpty()) {
      return fromFailedLine(failure, lineNumber);
    }
    return new OperationFailure(ErrorCode.OUTCOME_UNKNOWN.name(),
        "line " + lineNumber + ": " + failure.getCode() + ": " + failure.getMessage()
            + ". Other partitions have stored "
            + storedLines.size() + " later lines" + (isAbsent ? "." : ", and more may be stored."),
        new JsonObject().put("line", lineNumber).put("definitely_absent", false).put("later_stored_lines",
            storedLines));
  }

  /** Converts the failure of an atomic append. */
  public static OperationFailure fromFailedAppend(AppendException failure) {
    return new OperationFailure(failure.getCode().name(), failure.getFailure().message(),
        new JsonObject().put("definitely_absent", failure.isDefinitelyAbsent()));
  }

  public String getCode() {
    return code;
  }

  public JsonObject toJson() {
    return new JsonObject().put("error", code).put("message", getMessage()).putAll(details);
  }

  private static JsonObject convertMissingRange(MissingRange range) {
    return new JsonObject().put("from_offset", range.fromOffset())
        .putAll(convertRestart(range.floorOffset(), range.snapshot()))
        .put("kind_matches", range.kindMatches())
        .put("decision_id", range.decisionId() == 0 ? null : range.decisionId());
  }

  private static JsonObject convertLostPosition(LostPosition position) {
    return new JsonObject().put("lost_range", Results.convertLostRange(position.range()))
        .putAll(convertRestart(position.floorOffset(), position.snapshot()));
  }

  private static JsonObject convertRestart(long floorOffset, Optional<SnapshotInfo> snapshot) {
    return new JsonObject().put("floor_offset", floorOffset).put("snapshot_id", snapshot.map(SnapshotInfo::snapshotId))
        .put("snapshot_offset", snapshot.map(SnapshotInfo::offset))
        .put("snapshot_kind", snapshot.map(SnapshotInfo::kind)).put("snapshot_form", snapshot.map(SnapshotInfo::form));
  }
}
