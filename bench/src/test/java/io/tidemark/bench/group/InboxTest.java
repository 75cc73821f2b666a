package io.tidemark.bench.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.group.MessageHeader.Kind;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class InboxTest {
  private static final long OWN_ID = 100;
  private static final long OTHER_ID = 101;
  private static final long STRAY_ID = 102;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Inbox inbox = new Inbox(new ProcessId("bench-test", 0, 2), OWN_ID, 0);
  private long nowNanos;

  @Test
  void assemblesInterleavedPartsAndIgnoresStrayProcesses() throws Exception {
    receiveMessage(OTHER_ID, 1, Kind.PART, "phase", (byte) 1);
    receiveMessage(OWN_ID, 0, Kind.LAST_PART, "phase", (byte) 0);
    receiveMessage(STRAY_ID, 1, Kind.LAST_PART, "phase", (byte) 9);
    receiveMessage(STRAY_ID, 0, Kind.ABORT, "stray");
    inbox.addMessage(new MessageHeader(STRAY_ID, 2, 3, Kind.HEARTBEAT, "", 0), new byte[0], 0);
    receiveMessage(OTHER_ID, 1, Kind.LAST_PART, "phase", (byte) 2);

    assertThat(inbox.takeValues("phase")).containsExactly(new byte[]{0}, new byte[]{1, 2});
  }

  @Test
  void refusesValuesOfEarlierRun() {
    receiveMessage(STRAY_ID, 0, Kind.LAST_PART, "phase");
    receiveMessage(OTHER_ID, 1, Kind.LAST_PART, "phase");
    assertFailure("another process has used --index 0");
  }

  @Test
  void refusesAnotherCount() {
    inbox.addMessage(new MessageHeader(OTHER_ID, 2, 3, Kind.HEARTBEAT, "", 0), new byte[0], 0);
    assertFailure("process 2 has --count 3");
  }

  @Test
  void namesMissingProcess() {
    expireTimeout();
    assertFailure("processes [1] did not join");
  }

  @Test
  void namesDeadProcess() {
    receiveMessage(OTHER_ID, 1, Kind.HEARTBEAT, "");
    expireTimeout();
    assertFailure("processes [1] sent no heartbeat");
  }

  @Test
  void reportsReasonOfAbort() {
    receiveMessage(OTHER_ID, 1, Kind.ABORT, "process 1 was stopped");
    assertFailure("process 1 was stopped");
  }

  @Test
  void boundsClockOffsetByFastestMessagesAndIncludesDrift() {
    // The clock of process 1 is 1,000 ahead. Its messages take 30 and 70, and one to it takes 10.
    inbox.addMessage(new MessageHeader(OTHER_ID, 1, 2, Kind.HEARTBEAT, "", 1_000), new byte[0], 30);
    inbox.addMessage(new MessageHeader(OTHER_ID, 1, 2, Kind.HEARTBEAT, "", 1_100), new byte[0], 170);
    ClockOffset offset = ClockOffset.fromDelays(1_010, inbox.getMinDelayNanos()[1]);

    assertThat(offset.getEstimateNanos()).isEqualTo(990);
    assertThat(offset.getUncertaintyNanos(offset)).isEqualTo(20);
    assertThat(offset.getUncertaintyNanos(new ClockOffset(1_100, 1_140))).isEqualTo(150);
  }

  private void expireTimeout() {
    nowNanos += TIMEOUT.toNanos() + 1;
    receiveMessage(OWN_ID, 0, Kind.HEARTBEAT, "");
    inbox.checkHeartbeats(nowNanos, TIMEOUT);
  }

  private void receiveMessage(long instanceId, int index, Kind kind, String text, byte... part) {
    inbox.addMessage(new MessageHeader(instanceId, index, 2, kind, text, nowNanos), part, nowNanos);
  }

  private void assertFailure(String expectedMessage) {
    assertThatThrownBy(() -> inbox.takeValues("phase")).isInstanceOf(RunAbortedException.class)
        .hasMessageContaining(expectedMessage);
  }
}
