package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DuplicateCheck;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Repeats numbers of which the session does not remember the exact offset. */
class MergedRunsTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();
  private static final int NUMBER_COUNT = 40;

  private final ApiClient api = NODE.getApi();
  private final String logName = NODE.createLog();
  private final String numbered = "logs/" + logName + "/records?session=s&first_number=";

  @Test
  void reportsNoDuplicateForTheRecordOfAnotherNumberOrSession() {
    appendInterleaved();

    for (int number = 0; number < NUMBER_COUNT; number++) {
      for (String value : List.of("v" + (number - 1), "v" + (number + 1), "other")) {
        api.send("POST", numbered + number, "{'value':'" + value + "'}").assertFailure(409, "NUMBER_CONFLICT");
      }
      api.send("POST", numbered + number, "{'value':'v" + number + "'}").assertSuccess();
    }
  }

  @Test
  void reportsTheFirstLineThatIsNotStored() {
    appendInterleaved();

    for (int number = 0; number < NUMBER_COUNT - 4; number++) {
      String body = "{'value':'new'}".repeat(3);
      assertThat(findConflictLine(number, body)).isEqualTo(1);
      assertThat(findConflictLine(number, "{'value':'v" + number + "'}" + body)).isEqualTo(2);
    }
  }

  @Test
  void confirmsEachRecordWithoutLaterInput() {
    appendInterleaved();

    try (TidemarkClient client = NODE.getNode().connectNativeClient();
        AppendSession session = client.openSession(logName, "s");
        var check = new DuplicateCheck(session.getNumberHistory(), session.getLastNumber(),
            session.createNumberLookup(), offset -> client.openReader(logName, ReadOptions.fromOffset(offset)),
            () -> client.getAdmin().getOffsets(logName))) {
      for (int number = 1; number < NUMBER_COUNT; number++) {
        NewRecord record = NewRecord.of(null, ("v" + number).getBytes(StandardCharsets.UTF_8));
        assertThat(check.checkRecord(number, record, number) + check.confirmDeferred()).isEqualTo(1);
      }
    }
  }

  /** A known issue: the log stores only the last number of a batch. */
  @Test
  void expectedToFailConfirmsARecordOfABatchWithGaps() {
    try (TidemarkClient client = NODE.getNode().connectNativeClient();
        AppendSession session = client.openSession(logName, "s")) {
      IntStream.range(0, 1000).forEach(index -> session.append(2L * index, null, new byte[]{'a'}));
    }

    var response = api.send("POST", numbered + 1000, "{'value':'a'}");

    assertThatThrownBy(response::assertSuccess).isInstanceOf(AssertionError.class);
    response.assertFailure(409, "NUMBER_GAP");
  }

  private int findConflictLine(int firstNumber, String body) {
    return api.send("POST", numbered + firstNumber, body).assertFailure(409, "NUMBER_CONFLICT").get("line").asInt();
  }

  private void appendInterleaved() {
    for (int number = 0; number < NUMBER_COUNT; number++) {
      api.send("POST", numbered + number, "{'value':'v" + number + "'}").assertSuccess();
      api.send("POST", numbered.replace("session=s", "session=other") + number, "{'value':'other'}").assertSuccess();
    }
  }
}
