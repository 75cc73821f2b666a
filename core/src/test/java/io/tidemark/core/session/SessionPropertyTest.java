package io.tidemark.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.ConditionRefusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Under random commands, batches and limits, a table that is often sent to a follower or copied by a leader stays equal
 * to one that never is, and no retry gets another outcome than the first.
 */
class SessionPropertyTest {
  private static final int STEP_COUNT = 1500;

  /** The first table is never replaced. */
  private final List<SessionTable> tables = new ArrayList<>(List.of(new SessionTable(), new SessionTable()));
  private final List<Long> sessionIds = new ArrayList<>();
  private final Map<Long, List<Response>> outcomesBySessionId = new HashMap<>();
  private long index;
  private int repeatedCount;
  private int forgottenCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReachableTableSurvivesATransferAndAnswersRetriesTruthfully(long seed) {
    Random random = new Random(seed);
    applyCommand(new SessionCommand.OpenSession(""));
    for (int step = 0; step < STEP_COUNT; step++) {
      long sessionId = sessionIds.get(Math.max(0, sessionIds.size() - 1 - random.nextInt(12)));
      String name = List.of("", "a", "b", "c").get(random.nextInt(4));
      switch (random.nextInt(20)) {
        case 0, 1 -> applyCommand(new SessionCommand.OpenSession(name));
        case 2 -> applyCommand(new SessionCommand.CloseSession(sessionId, 0));
        case 3 -> applyCommand(new SessionCommand.DeleteSession(name, "test", 0));
        case 4 -> {
          var limits = new StateCounts(random.nextInt(6), random.nextInt(6), 0, random.nextInt(6));
          tables.forEach(table -> table.applyLimits(limits));
          assertThat(tables.getFirst().countExpirable().refusalCount()).isLessThanOrEqualTo(limits.refusalCount());
        }
        case 5 -> tables.set(1, SessionTable.decode(tables.getLast().captureState().get()));
        case 6 -> tables.set(1, tables.getLast().copyTable());
        case 7, 8, 9, 10, 11 -> retryBatch(sessionId, random);
        default -> appendBatch(sessionId, random.nextInt(3));
      }
      assertThat(tables.getLast().captureState().get()).isEqualTo(tables.getFirst().captureState().get());
    }
    assertThat(repeatedCount).isPositive();
    assertThat(forgottenCount).isPositive();
  }

  private void applyCommand(SessionCommand command) {
    index++;
    var entry = new EntryHeader(EntryType.CLIENT_COMMAND, false, index, 1, 1, index, 0, 0, 0, 0);
    List<Response> responses =
        tables.stream().map(table -> table.applyCommand(entry, index, "alice", command, 1024, FormatVersion.CURRENT))
            .toList();
    assertThat(responses.getLast()).isEqualTo(responses.getFirst());
    if (responses.getFirst() instanceof SessionResponse.SessionOpened opened) {
      sessionIds.add(opened.sessionId());
      outcomesBySessionId.put(opened.sessionId(), new ArrayList<>());
    }
  }

  /** Of the batch's two records, {@code refusedCount} are refused. */
  private void appendBatch(long sessionId, int refusedCount) {
    List<Response> outcomes = outcomesBySessionId.get(sessionId);
    long sequence = outcomes.size();
    if (checkBatch(sessionId, sequence) != null) {
      return;
    }
    index++;
    List<ConditionRefusal> refusals = List.of(new ConditionRefusal(0, ConditionRefusal.Reason.KEY_CHANGED, index),
        new ConditionRefusal(1, ConditionRefusal.Reason.END_DIFFERS, index)).subList(0, refusedCount);
    for (SessionTable table : tables) {
      if (refusedCount > 0) {
        table.recordRefusals(new BatchRefusals(sessionId, sequence, refusedCount == 2, refusals), index);
      }
      if (refusedCount < 2) {
        table.recordBatch(sessionId, sequence, LogRequest.NO_NUMBER, index);
      }
    }
    outcomes.add(refusedCount == 0 ? new SessionResponse.Appended(index)
        : new SessionResponse.PartlyAppended(refusedCount == 2 ? 0 : index, refusals));
  }

  private void retryBatch(long sessionId, Random random) {
    List<Response> outcomes = outcomesBySessionId.get(sessionId);
    if (outcomes.isEmpty()) {
      return;
    }
    int sequence = random.nextInt(outcomes.size());
    Response response = checkBatch(sessionId, sequence);
    if (response instanceof Failure failure) {
      assertThat(failure.code()).isIn(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.SESSION_EXPIRED);
      forgottenCount++;
    } else {
      assertThat(response).isEqualTo(outcomes.get(sequence));
      repeatedCount++;
    }
  }

  private Response checkBatch(long sessionId, long sequence) {
    var append = new LogRequest.Append(1, sessionId, sequence, LogRequest.NO_NUMBER, LogRequest.NO_NUMBER);
    Response response = tables.getFirst().checkBatch(append);
    assertThat(tables.getLast().checkBatch(append)).isEqualTo(response);
    return response;
  }
}
