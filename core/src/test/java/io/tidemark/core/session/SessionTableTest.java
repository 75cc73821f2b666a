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
import io.tidemark.protocol.model.SequenceRanges;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionTableTest {
  private SessionTable table = new SessionTable();
  private long nextIndex = 1;

  @Test
  void answersRetryWithOriginalOffsetAfterStateIsRestored() {
    long sessionId = openSession("", 7).sessionId();
    table.recordBatch(sessionId, 0, LogRequest.NO_NUMBER, 40);
    table.recordBatch(sessionId, 1, LogRequest.NO_NUMBER, 55);

    table = SessionTable.decode(table.captureState().get());

    assertThat(checkBatch(sessionId, 0)).isEqualTo(new SessionResponse.Appended(40));
    assertThat(checkBatch(sessionId, 1)).isEqualTo(new SessionResponse.Appended(55));
    assertThat(checkBatch(sessionId, 2)).isNull();
    assertRefused(checkBatch(sessionId, 3), ErrorCode.SEQUENCE_GAP);
  }

  @ParameterizedTest
  @CsvSource({"2, 8", "3, 32"})
  void remembersAsManyBatchesAsTheOpeningHasPromised(int formatVersion, int windowBatches) {
    EntryHeader entry = new EntryHeader(EntryType.CLIENT_COMMAND, false, nextIndex++, 1, 1, 0, 0, 0, 0, 0);
    var opened = (SessionResponse.SessionOpened) table.applyCommand(entry, 0, "alice",
        new SessionCommand.OpenSession(""), 1024, formatVersion);
    for (int sequence = 0; sequence < 50; sequence++) {
      table.recordBatch(opened.sessionId(), sequence, LogRequest.NO_NUMBER, 100 + sequence);
    }

    table = SessionTable.decode(table.captureState().get());

    assertThat(opened.getWindowBatches()).isEqualTo(windowBatches);
    assertThat(checkBatch(opened.sessionId(), 50 - windowBatches))
        .isEqualTo(new SessionResponse.Appended(150 - windowBatches));
    assertRefused(checkBatch(opened.sessionId(), 49 - windowBatches), ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reopeningANameRemovesItsClosedSessionButKeepsARunningOneFenced() {
    long closedId = openSession("job", 1).sessionId();
    applyCommand(new SessionCommand.CloseSession(closedId, 0));
    long runningId = openSession("job", 2).sessionId();
    openSession("job", 3);

    assertThat(table.countExpirable().replacedSessionCount()).isOne();
    assertRefused(checkBatch(runningId, 0), ErrorCode.SESSION_FENCED);
    assertRefused(checkBatch(closedId, 0), ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void neverAnswersABatchWithForgottenRefusalsAsStored() {
    long openId = openSession("open", 1).sessionId();
    long closedId = openSession("closed", 2).sessionId();
    var refusals = List.of(new ConditionRefusal(0, ConditionRefusal.Reason.KEY_CHANGED, 0));
    for (long sessionId : List.of(openId, closedId)) {
      table.recordRefusals(new BatchRefusals(sessionId, 0, false, refusals), sessionId);
      table.recordBatch(sessionId, 0, LogRequest.NO_NUMBER, sessionId);
    }
    applyCommand(new SessionCommand.CloseSession(closedId, 0));

    table.applyLimits(new StateCounts(1, 1, 1, Integer.MAX_VALUE));
    table = SessionTable.decode(table.captureState().get());

    assertThat(checkBatch(openId, 0)).isEqualTo(new SessionResponse.PartlyAppended(openId, refusals));
    assertRefused(checkBatch(closedId, 0), ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reopeningOneNameExpiresNoAnonymousSession() {
    long sessionId = openSession("", 0).sessionId();
    for (int count = 0; count < SessionTable.MAX_EXPIRABLE_SESSIONS + 10; count++) {
      openSession("crash-loop", 0);
    }

    assertThat(checkBatch(sessionId, 0)).isNull();
  }

  @Test
  void closedNamesWithoutANumberMakeRoomForNewOnes() {
    for (int index = 0; index < SessionTable.MAX_NAMED_SESSIONS; index++) {
      long sessionId = openSession("pod-" + index, 0).sessionId();
      table.recordBatch(sessionId, 0, index == 0 ? 7 : LogRequest.NO_NUMBER, index);
      table.applyCommand(new EntryHeader(EntryType.CLIENT_COMMAND, false, nextIndex++, 1, 1, 0, 0, 0, 0, 0), 0, "",
          new SessionCommand.CloseSession(sessionId, 0), 1024, FormatVersion.CURRENT);
    }

    assertThat(openSession("new-service", 0).lastNumber()).isEqualTo(LogRequest.NO_NUMBER);
    assertThat(openSession("pod-0", 0).lastNumber()).isEqualTo(7);
  }

  @Test
  void decodedTableAgreesWithItsOriginalAfterANameWithAReplacedSessionWasRemoved() {
    long replacedId = openSession("unused", 0).sessionId();
    applyCommand(new SessionCommand.CloseSession(openSession("unused", 0).sessionId(), 0));
    for (int index = 0; index < SessionTable.MAX_NAMED_SESSIONS; index++) {
      openSession("pod-" + index, 0);
    }

    for (SessionTable replica : List.of(table, SessionTable.decode(table.captureState().get()))) {
      table = replica;
      assertRefused(applyCommand(new SessionCommand.OpenSession("one-more")), ErrorCode.LIMIT_EXCEEDED);
      assertThat(checkBatch(replacedId, 0)).isInstanceOf(Failure.class);
    }
  }

  @Test
  void capturedStateExcludesLaterBatchesAndSessions() {
    long sessionId = openSession("outbox", 7).sessionId();
    table.recordBatch(sessionId, 0, 900, 12);
    Supplier<byte[]> encoder = table.captureState();
    byte[] expected = encoder.get();

    table.recordBatch(sessionId, 1, 901, 13);
    openSession("outbox", 8);

    assertThat(encoder.get()).isEqualTo(expected);
  }

  @Test
  void fencesPreviousHolderButStillAnswersItsRetries() {
    long firstId = openSession("outbox", 7).sessionId();
    table.recordBatch(firstId, 0, 900, 12);

    SessionResponse.SessionOpened second = openSession("outbox", 8);

    assertThat(second.lastNumber()).isEqualTo(900);
    assertThat(checkBatch(firstId, 0)).isEqualTo(new SessionResponse.Appended(12));
    assertRefused(checkBatch(firstId, 1), ErrorCode.SESSION_FENCED);
    assertRefused(table.checkBatch(new LogRequest.Append(1, second.sessionId(), 0, 900, 905)),
        ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void opensOneSessionForRepeatedToken() {
    long sessionId = openSession("outbox", 7).sessionId();

    assertThat(openSession("outbox", 7).sessionId()).isEqualTo(sessionId);
    assertThat(checkBatch(sessionId, 0)).isNull();
  }

  @Test
  void expiresLeastRecentlyUsedAnonymousSessionAndNeverNamedOne() {
    long namedId = openSession("outbox", 1).sessionId();
    long usedId = openSession("", 2).sessionId();
    long idleId = openSession("", 3).sessionId();
    table.recordBatch(usedId, 0, LogRequest.NO_NUMBER, 5);

    for (int count = 1; count < SessionTable.MAX_EXPIRABLE_SESSIONS; count++) {
      openSession("", 100 + count);
    }

    assertRefused(checkBatch(idleId, 0), ErrorCode.SESSION_EXPIRED);
    assertThat(checkBatch(usedId, 1)).isNull();
    assertThat(checkBatch(namedId, 0)).isNull();
  }

  @Test
  void refusesNewSessionNameBeyondLimitButReopensExistingOne() {
    for (int count = 0; count < SessionTable.MAX_NAMED_SESSIONS; count++) {
      openSession("name-" + count, 0);
    }
    EntryHeader entry = new EntryHeader(EntryType.CLIENT_COMMAND, false, nextIndex++, 1, 1, 0, 0, 0, 0, 0);

    assertRefused(
        table.applyCommand(entry, 0, "alice", new SessionCommand.OpenSession("extra"), 1024, FormatVersion.CURRENT),
        ErrorCode.LIMIT_EXCEEDED);
    assertThat(checkBatch(openSession("name-0", 0).sessionId(), 0)).isNull();
  }

  @Test
  void doesNotTrackTheNumbersOfFormat1() {
    long sessionId = openSession("import", 7).sessionId();
    table.recordBatch(sessionId, 0, 9, 0);
    table.recordBatch(sessionId, 1, 29, 10);
    table.recordNumbers(sessionId, 30, 20, 1, false, 5);
    table.recordBatch(sessionId, 2, 30, 20);

    SequenceRanges numbers = openSession("import", 8).numbers();

    assertThat(numbers.isTracked(10)).isFalse();
    assertThat(numbers.isTracked(30)).isTrue();
  }

  @Test
  void repeatedOpeningOfAReplacedSessionGetsTheNumbersOfItsName() {
    long sessionId = openSession("import", 7).sessionId();
    table.recordNumbers(sessionId, 9, 0, 10, false, 5);
    table.recordBatch(sessionId, 0, 9, 0);
    openSession("import", 8);
    openSession("import", 9);

    assertThat(openSession("import", 8).numbers().findRun(3)).isPresent();
  }

  @Test
  void deletedNameWithANumberLeavesRoomForANewOne() {
    for (int index = 0; index < SessionTable.MAX_NAMED_SESSIONS; index++) {
      table.recordBatch(openSession("pod-" + index, 0).sessionId(), 0, 0, index);
    }
    assertRefused(applyCommand(new SessionCommand.OpenSession("new-service")), ErrorCode.LIMIT_EXCEEDED);

    applyCommand(new SessionCommand.DeleteSession("pod-7", "retired", 0));

    assertThat(applyCommand(new SessionCommand.OpenSession("new-service")))
        .isInstanceOf(SessionResponse.SessionOpened.class);
  }

  @Test
  void deletionFencesTheHolderButStillAnswersItsRetries() {
    long sessionId = openSession("outbox", 7).sessionId();
    table.recordBatch(sessionId, 0, 900, 12);

    applyCommand(new SessionCommand.DeleteSession("outbox", "retired", sessionId));
    table = SessionTable.decode(table.captureState().get());

    assertThat(table.listSessions("", 0)).isEmpty();
    assertThat(openSession("outbox", 8).lastNumber()).isEqualTo(LogRequest.NO_NUMBER);
    assertThat(checkBatch(sessionId, 0)).isEqualTo(new SessionResponse.Appended(12));
    assertRefused(checkBatch(sessionId, 1), ErrorCode.SESSION_FENCED);
  }

  @Test
  void decodedTableRevivesNoReplacedSessionOfADeletedName() {
    openSession("outbox", 7);
    long sessionId = openSession("outbox", 8).sessionId();

    applyCommand(new SessionCommand.DeleteSession("outbox", "retired", 0));
    applyCommand(new SessionCommand.CloseSession(sessionId, 8));

    assertThat(SessionTable.decode(table.captureState().get()).listSessions("", 0)).isEmpty();
  }

  @Test
  void sessionsOfDeletedNamesExpire() {
    long firstId = nextIndex;
    for (int index = 0; index < SessionTable.MAX_EXPIRABLE_SESSIONS + 2; index++) {
      openSession("pod-" + index, 0);
    }
    for (int index = 0; index < SessionTable.MAX_EXPIRABLE_SESSIONS + 2; index++) {
      applyCommand(new SessionCommand.DeleteSession("pod-" + index, "retired", 0));
    }

    assertRefused(checkBatch(firstId, 0), ErrorCode.SESSION_EXPIRED);
    assertRefused(checkBatch(firstId + 1, 0), ErrorCode.SESSION_FENCED);
  }

  /** A scan of all sessions per opening took 35 s, and on a leader outlasted the election timeout. */
  @Test
  void opensNewNamesQuicklyWhileManySessionsAreReplaced() {
    openSession("", 0);
    for (int count = 0; count < SessionTable.MAX_EXPIRABLE_SESSIONS + 2; count++) {
      openSession("crash-loop", 0);
    }
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

    for (int index = 1; index < SessionTable.MAX_NAMED_SESSIONS; index++) {
      openSession("pod-" + index, 0);
    }

    assertThat(Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  private Response applyCommand(SessionCommand command) {
    EntryHeader entry = new EntryHeader(EntryType.CLIENT_COMMAND, false, nextIndex++, 1, 1, 0, 0, 0, 0, 0);
    return table.applyCommand(entry, 0, "alice", command, 1024, FormatVersion.CURRENT);
  }

  @Test
  void lastArchivedNumberFollowsTheArchiveAlthoughOldRunsAreMerged() {
    long sessionId = openSession("outbox", 7).sessionId();
    for (long number = 0; number < 10_000; number++) {
      // Another session takes every second offset, and each upload ends 30 records behind the log.
      table.recordNumbers(sessionId, number, 2 * number, 1, false, 0);
      table.recordBatch(sessionId, number, number, 2 * number);
      if (number % 100 == 0 && number > 0) {
        long archivedOffset = 2 * (number - 30);
        table.sampleNumbers(archivedOffset);
        assertThat(table.listSessions("", archivedOffset).getFirst().lastArchivedNumber().orElseThrow())
            .isBetween(number - 100, number - 31);
      }
    }

    assertThat(table.listSessions("", 0).getFirst().lastArchivedNumber()).isEmpty();
    assertThat(table.listSessions("", 19_998).getFirst().lastArchivedNumber()).contains(9_998L);
    assertThat(table.listSessions("", 19_999).getFirst().lastArchivedNumber()).contains(9_999L);
  }

  private SessionResponse.SessionOpened openSession(String name, long token) {
    EntryHeader entry = new EntryHeader(EntryType.CLIENT_COMMAND, false, nextIndex++, 1, 1, 0, 0, 0, 0, 0);
    return (SessionResponse.SessionOpened) table.applyCommand(entry, token, "alice",
        new SessionCommand.OpenSession(name), 1024,
        FormatVersion.CURRENT);
  }

  private Response checkBatch(long sessionId, long sequence) {
    return table.checkBatch(new LogRequest.Append(1, sessionId, sequence, LogRequest.NO_NUMBER, LogRequest.NO_NUMBER));
  }

  private static void assertRefused(Response response, ErrorCode expectedCode) {
    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }
}
