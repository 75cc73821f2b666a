package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.http.routing.MediaTypes;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Requests that name no state, or an outdated one, skip and delete nothing. */
class StaleRequestTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private final ApiClient api = NODE.getApi();
  private final String logName = NODE.createLog();
  private final String log = "logs/" + logName;
  private final String consumer = log + "/consumers/audit";

  @BeforeEach
  void registerConsumer() {
    api.send("POST", log + "/records", "{}".repeat(10)).assertSuccess();
    api.send("POST", log + "/consumers", "{'name':'audit','from':5}").assertSuccess();
  }

  @Test
  void refusesEveryDestructiveRequestThatNamesNoState() {
    assertNamesSource(api.send("DELETE", log, ""));
    assertNamesSource(api.send("DELETE", consumer, ""));
    assertNamesSource(api.send("DELETE", consumer + "?position_token=" + api.getPositionToken(logName, ""), ""));
    assertNamesSource(api.send("POST", consumer + "/evict", "{'reason':'test'}"));
    assertNamesSource(api.send("POST", consumer + "/checkpoint", "{'offset':10}"));
    assertNamesSource(api.send("POST", log + "/retention/trim", "{'to':5}"));
    assertNamesSource(api.sendWithToken("POST", log + "/retention/trim", "{'to':null}"));
    assertNamesSource(api.send("PATCH", log + "/settings", "{'settings':{'snapshot-policy':'position'}}"));
    assertNamesSource(api.send("POST", log + "/external-snapshots", "{'offset':5,'uri':'file:/s'}"));
    assertNamesSource(api.send("POST", log + "/snapshots?offset=5", MediaTypes.BYTES, new byte[1]));
  }

  @Test
  void acceptsATokenWithTheDigestsOfTheMostPartitions() {
    String digests = Base64.getUrlEncoder().withoutPadding().encodeToString(new byte[4096 * Integer.BYTES]);

    api.send("DELETE", consumer + "?position_token=" + api.getPositionToken(logName, "audit") + "-p" + digests, "")
        .assertSuccess();
  }

  @Test
  void fencedAppendIsNeverReportedAsAbsent() {
    int failureCount = 0;
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      for (int number = 0; number < 2000 && failureCount < 5; number++) {
        String name = "checkout-" + number;
        var reply = CompletableFuture
            .supplyAsync(() -> api.send("POST", log + "/records?session=" + name + "&first_number=0", "{}"));
        // A delayed attempt of the same request opens the session in this way.
        while (!reply.isDone()) {
          client.openSession(logName, name).close();
        }
        if (reply.join().status() != 200) {
          failureCount++;
          assertThat(reply.join().assertFailure(504, "OUTCOME_UNKNOWN").get("definitely_absent").asBoolean()).isFalse();
        }
      }
    }
    assertThat(failureCount).isPositive();
  }

  @Test
  void lateSessionDeletionSparesANewLogOfTheName() {
    String append = log + "/records?session=import&first_number=0";
    api.sendWithToken("DELETE", consumer, "").assertSuccess();
    String oldToken = api.getPositionToken(logName, "");
    api.sendWithToken("DELETE", log, "").assertSuccess();
    api.createLog(logName);
    api.send("POST", append, "{}").assertSuccess();
    // A session id is the index of an entry, so the old log may have had the same one.
    String deletion = log + "/sessions/import?reason=retired&session_id="
        + api.get(log + "/sessions").getJson().at("/0/session_id").asLong();

    assertNamesSource(api.send("DELETE", deletion, ""));
    api.send("DELETE", deletion + "&position_token=" + oldToken, "").assertFailure(404, "UNKNOWN_LOG");

    assertThat(api.get(log + "/sessions").getJson()).hasSize(1);
  }

  @Test
  void fencesAReplacedReaderAfterItsSuccessorHasReadAsFar() {
    String replacedCheckpoint = readAndFormatCheckpoint("consumer=audit");
    api.send("POST", consumer + "/rewind", "{'offset':0}").assertSuccess();
    String token =
        api.get(log + "/records?consumer=audit&limit=3").getLines().getLast().get("position_token").asString();
    String checkpoint = readAndFormatCheckpoint("from=3&position_token=" + token);

    api.send("POST", consumer + "/checkpoint", replacedCheckpoint).assertFailure(409, "CONSUMER_FENCED");
    api.send("POST", consumer + "/checkpoint", checkpoint).assertSuccess();
  }

  @Test
  void repeatedUnregistrationAndEvictionSpareANewConsumerOfTheName() {
    String token = api.getPositionToken(logName, "audit");
    String deletion = consumer + "?log_id=" + api.get(log).getJson().get("log_id") + "&epoch="
        + api.get(log + "/consumers").getJson().at("/0/epoch");
    api.send("DELETE", deletion, "").assertSuccess();
    api.send("POST", log + "/consumers", "{'name':'audit','from':5}").assertSuccess();

    api.send("DELETE", deletion, "").assertFailure(409, "CONSUMER_FENCED");
    api.send("DELETE", consumer + "?position_token=" + token, "").assertFailure(409, "CONSUMER_FENCED");
    api.send("POST", consumer + "/evict", "{'reason':'test','position_token':'" + token + "'}").assertFailure(409,
        "CONSUMER_FENCED");
  }

  @Test
  void repeatedRegistrationAtTheEndDoesNotHideAnEviction() {
    api.sendWithToken("POST", consumer + "/evict", "{'reason':'test'}").assertSuccess();

    api.send("POST", log + "/consumers", "{'name':'audit','from':'end'}").assertFailure(409, "CONSUMER_FENCED");
    api.send("POST", log + "/consumers",
        "{'name':'audit','from':'end','position_token':'" + api.getPositionToken(logName, "audit") + "'}")
        .assertSuccess();
  }

  @Test
  void repeatedSettingsUpdateUndoesNoLaterOne() {
    String update = "{'settings':{'retain-bytes':'1KiB'},'position_token':"
        + api.get(log + "/settings").getJson().get("position_token") + "}";
    api.send("PATCH", log + "/settings", update).assertSuccess();
    api.sendWithToken("PATCH", log + "/settings", "{'settings':{'retain-bytes':'auto'}}").assertSuccess();

    api.send("PATCH", log + "/settings", update).assertFailure(409, "CONDITION_FAILED");
  }

  @Test
  void tokenOfADeletedLogChangesNothingInANewLogOfTheName() {
    String token = api.getPositionToken(logName, "");
    api.sendWithToken("DELETE", consumer, "").assertSuccess();
    api.sendWithToken("DELETE", log, "").assertSuccess();
    api.createLog(logName);

    api.send("POST", log + "/retention/trim", "{'to':10,'position_token':'" + token + "'}").assertFailure(404,
        "UNKNOWN_LOG");
    api.send("POST", log + "/snapshots?offset=10&position_token=" + token, MediaTypes.BYTES, new byte[1])
        .assertFailure(404, "UNKNOWN_LOG");
    api.send("DELETE", log + "?position_token=" + token, "").assertFailure(404, "UNKNOWN_LOG");
    api.get(log + "/records?from=10&position_token=" + token).assertFailure(409, "HISTORY_DIVERGED");
  }

  private String readAndFormatCheckpoint(String query) {
    JsonNode lastRecord = api.get(log + "/records?" + query).getLines().getLast();
    return "{'offset':" + (lastRecord.get("offset").asLong() + 1) + ",'position_token':"
        + lastRecord.get("position_token") + "}";
  }

  private static void assertNamesSource(ApiClient.Reply reply) {
    assertThat(reply.assertFailure(400, "INVALID_ARGUMENT").get("message").asString()).contains("is required",
        "GET /api/v1/logs/");
  }
}
