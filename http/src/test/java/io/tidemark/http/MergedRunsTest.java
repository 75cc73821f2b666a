package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.DuplicateCheck;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Repeats numbers of which the session does not remember the exact offset. */
@Tag("long")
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
        var check = new DuplicateCheck(session.getSequenceRanges(), session.getLastNumber(),
            session.createNumberLookup(), offset -> client.openReader(logName, ReadOptions.fromOffset(offset)))) {
      for (int number = 1; number < NUMBER_COUNT; number++) {
        NewRecord record = NewRecord.of(null, ("v" + number).getBytes(StandardCharsets.UTF_8));
        assertThat(check.checkRecord(number, record, number) + check.confirmDeferred()).isEqualTo(1);
      }
    }
  }

  @Test
  void reportsNeitherAConflictForARetryNorADuplicateForAnotherRecordAfterACut() {
    for (int number = 0; number < NUMBER_COUNT; number++) {
      api.send("POST", numbered + number, "{'value':'v" + number + "'}").assertSuccess();
      api.send("POST", "logs/" + logName + "/records", "{'value':'v" + number + "'}").assertSuccess();
    }
    for (int number = NUMBER_COUNT; number < 2 * NUMBER_COUNT; number++) {
      api.send("POST", numbered + number, "{'value':'later'}").assertSuccess();
    }

    for (int number = 0; number < 12; number++) {
      trimLog(2 * number + 1);
      String retained = "{'value':'v" + (number + 1) + "'}";
      var retry = api.send("POST", numbered + number, "{'value':'v" + number + "'}" + retained);
      if (retry.status() != 200) {
        retry.assertFailure(409, "NUMBER_UNVERIFIED");
      }
      assertThat(api.send("POST", numbered + number, "{'value':'new'}" + retained).status()).isEqualTo(409);
    }
  }

  @Test
  void tellsTheStoredNumbersOfBatchesWithGapsFromTheSkippedOnes() {
    try (TidemarkClient client = NODE.getNode().connectNativeClient();
        AppendSession session = client.openSession(logName, "s");
        AppendSession other = client.openSession(logName, "other")) {
      for (int number = 0; number < 40_000; number += 2) {
        session.append(number, null, ("v" + number).getBytes(StandardCharsets.UTF_8));
        other.append(number + 1, null, new byte[]{'a'});
      }
    }

    for (int number : List.of(0, 1000, 2048, 20_002, 39_996)) {
      api.send("POST", numbered + number, "{'value':'v" + number + "'}").assertSuccess();
      api.send("POST", numbered + number, "{'value':'a'}").assertFailure(409, "NUMBER_CONFLICT");
      api.send("POST", numbered + (number + 1), "{'value':'a'}").assertFailure(409, "NUMBER_GAP");
    }
  }

  @Test
  void reportsNoDuplicateForTheUnnumberedRecordOfABatch() {
    int numberCount = 2000;
    try (TidemarkClient client = NODE.getNode().connectNativeClient();
        AppendSession session = client.openSession(logName, "s")) {
      // Each batch that begins and ends with a number has as many records as consecutive numbers would take.
      for (int number = 0; number < numberCount; number++) {
        if (number % 200 == 100) {
          session.append(null, new byte[]{'a'});
        } else {
          session.append(number, null, new byte[]{'b'});
        }
      }
    }

    for (int number = 100; number < numberCount; number += 200) {
      api.send("POST", numbered + number, "{'value':'a'}").assertFailure(409, "NUMBER_GAP");
      api.send("POST", numbered + (number + 1), "{'value':'b'}".repeat(99)).assertSuccess();
    }
  }

  /** Only its entry has the numbers of a batch with gaps. */
  @Test
  void reportsADeletedRecordOfABatchWithGapsAsUnverified() {
    try (TidemarkClient client = NODE.getNode().connectNativeClient();
        AppendSession session = client.openSession(logName, "s")) {
      IntStream.range(0, 1000).forEach(index -> session.append(2L * index, null, new byte[]{'a'}));
    }
    trimLog(501);
    api.send("POST", numbered + 1002, "{'value':'a'}").assertSuccess();

    var response = api.send("POST", numbered + 1000, "{'value':'a'}");

    response.assertFailure(409, "NUMBER_UNVERIFIED");
  }

  private int findConflictLine(int firstNumber, String body) {
    return api.send("POST", numbered + firstNumber, body).assertFailure(409, "NUMBER_CONFLICT").get("line").asInt();
  }

  private void trimLog(long floorOffset) {
    api.sendWithToken("POST", "logs/" + logName + "/external-snapshots",
        "{'offset':" + floorOffset + ",'uri':'file:/state'}")
        .assertSuccess();
    api.trimLog("logs/" + logName).assertSuccess();
  }

  private void appendInterleaved() {
    for (int number = 0; number < NUMBER_COUNT; number++) {
      api.send("POST", numbered + number, "{'value':'v" + number + "'}").assertSuccess();
      api.send("POST", numbered.replace("session=s", "session=other") + number, "{'value':'other'}").assertSuccess();
    }
  }
}
