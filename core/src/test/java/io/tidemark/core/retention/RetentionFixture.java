package io.tidemark.core.retention;

import io.netty.buffer.Unpooled;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A log without consensus or disk: it applies commands at once, and lays out segments as a leader would. */
final class RetentionFixture {
  static final int RECORD_BYTES = 1024;
  static final long BUDGET_BYTES = 4 << 20;

  final LogDescriptor descriptor;
  final SegmentTable segments = new SegmentTable(List.of(LogTail.START));
  final List<Decision> sealedDecisions = new ArrayList<>();
  final AppendTimes appendTimes = new AppendTimes();
  RetentionState state;
  LogTail tail = LogTail.START;
  Map<Integer, Long> durableOffsets = Map.of();
  boolean mayAwaitBudget = true;
  long timeMillis = 1_000_000;

  RetentionFixture(Map<String, String> settings) {
    descriptor = new LogDescriptor(1, "orders", List.of(1, 2, 3, 4, 5), LogSettings.DEFAULTS.withChanges(settings),
        BUDGET_BYTES);
    state = RetentionState.create(descriptor);
  }

  static RetentionFixture createWithPositionPolicy() {
    return new RetentionFixture(Map.of("snapshot-policy", "position"));
  }

  Response applyCommand(Command.RetentionCommand command) {
    return state.applyCommand(appendEntry(EntryType.CLIENT_COMMAND, 0, 40), "tester", command);
  }

  Response applyLeaderCommand(LeaderCommand command) {
    return state.applyLeaderCommand(appendEntry(EntryType.LEADER_COMMAND, 0, 40),
        Unpooled.wrappedBuffer(RetentionState.encodeLeaderCommand(command)));
  }

  Response registerConsumer(String name, long offset, boolean evictable, String kind) {
    return applyCommand(new ConsumerCommand.RegisterConsumer(name, offset, evictable, kind, "team-" + name));
  }

  Response moveCheckpoint(String name, long offset) {
    return applyCommand(new ConsumerCommand.Checkpoint(name, ConsumerCommand.Checkpoint.ANY_EPOCH, offset));
  }

  Response publishExternal(long offset, String kind) {
    return applyCommand(new SnapshotCommand.PublishExternalSnapshot(offset, kind, "s3://bucket/key", 1, ""));
  }

  Response publishStored(long offset, String kind, long sizeBytes) {
    var begin = new SnapshotCommand.BeginSnapshot(offset, kind, sizeBytes);
    Response response = applyCommand(begin);
    if (!(response instanceof SnapshotResponse.UploadOpened opened)) {
      return response;
    }
    state.selectSnapshotsToRemove(segments, tail.bytePosition(), begin)
        .forEach(snapshot -> applyLeaderCommand(new LeaderCommand.RemoveSnapshot(snapshot.snapshotId())));
    return applyLeaderCommand(new LeaderCommand.CommitSnapshot(opened.snapshotId(), "0".repeat(64)));
  }

  long trimLog() {
    return ((Response.Trimmed) applyCommand(new PolicyCommand.Trim(Long.MAX_VALUE))).floorOffset();
  }

  /** Appends records in batches of 8, running the planner after each, and returns the failure that ended them. */
  Optional<Failure> appendRecords(int recordCount) {
    for (int remaining = recordCount; remaining > 0; remaining -= 8) {
      Optional<Failure> failure = appendBatch(Math.min(8, remaining));
      if (failure.isPresent()) {
        return failure;
      }
    }
    return Optional.empty();
  }

  /** Appends one batch, and retries as a client does. The planner's own entries can make a second retry necessary. */
  Optional<Failure> appendBatch(int recordCount) {
    long frameBytes = (long) recordCount * RECORD_BYTES;
    Optional<Failure> failure = state.checkAppend(segments, tail.bytePosition() + frameBytes);
    for (int retryCount = 0; retryCount < 2 && failure.isPresent(); retryCount++) {
      runPlanner();
      failure = state.checkAppend(segments, tail.bytePosition() + frameBytes);
    }
    if (failure.isEmpty()) {
      appendEntry(EntryType.DATA, recordCount, recordCount * RECORD_BYTES - EntryHeader.BYTES);
      runPlanner();
    }
    return failure;
  }

  /** Appends records while the planner does not run. */
  void appendUnplanned(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      appendEntry(EntryType.DATA, 1, RECORD_BYTES - EntryHeader.BYTES);
    }
  }

  Optional<LeaderCommand> planNextCommand(long blockedBytePosition) {
    return new RetentionPlanner(state, new RetentionPlanner.PlannerInput(getExtent(), tail.bytePosition(),
        blockedBytePosition, durableOffsets, mayAwaitBudget)).planNextCommand();
  }

  void runPlanner() {
    long blockedBytePosition = state.takeBlockedBytePosition();
    for (int commandCount = 0; commandCount < 20; commandCount++) {
      Optional<LeaderCommand> command = planNextCommand(blockedBytePosition);
      if (command.isEmpty()) {
        sealPages();
        return;
      }
      applyLeaderCommand(command.get());
    }
    throw new AssertionError("the planner does not terminate: " + planNextCommand(blockedBytePosition));
  }

  LogExtent getExtent() {
    return new LogExtent(segments, tail, state.getLostRanges());
  }

  RetentionExplainer createExplainer(long appendBytesPerSecond) {
    return new RetentionExplainer(state, getExtent(), appendTimes, timeMillis, appendBytesPerSecond);
  }

  long getFloorOffset() {
    return state.getFloor().offset();
  }

  long getUsedBytes() {
    return createExplainer(0).describeUsage().usedBytes();
  }

  List<Decision> listDecisions() {
    return Stream.concat(sealedDecisions.stream(), state.getDecisions().listRecent().stream()).toList();
  }

  List<Decision> listDecisions(Decision.Type type) {
    return listDecisions().stream().filter(decision -> decision.type() == type).toList();
  }

  private void sealPages() {
    while (state.getDecisions().isPageDue()) {
      long pageIndex = state.getDecisions().getNextPageIndex();
      sealedDecisions.addAll(DecisionLog.decodePage(pageIndex, state.getDecisions().encodeNextPage()));
      applyLeaderCommand(new LeaderCommand.SealDecisionPage(pageIndex));
    }
  }

  EntryHeader appendEntry(EntryType type, int recordCount, int payloadBytes) {
    boolean startsSegment = tail.bytePosition() + EntryHeader.BYTES + payloadBytes
        - segments.getLastStart().bytePosition() > state.getSegmentBytes() && tail.getIndex() > 0;
    if (startsSegment) {
      segments.addStart(tail);
    }
    EntryHeader header = new EntryHeader(type, startsSegment, tail.getIndex() + 1, 1, tail.position().term(),
        tail.getEndOffset(), recordCount, tail.bytePosition(), timeMillis, payloadBytes);
    tail = header.getTailAfter();
    appendTimes.addEntry(header);
    return header;
  }
}
