package io.tidemark.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.Manifest;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.simulation.runtime.SimulatedObjectStore.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log with an archive under faults of its nodes and its store. {@code ArchiveIsComplete} checks every step. */
@Tag("long")
class ArchiveTest extends Scenario {
  private final SimulatedObjectStore store = cluster.getObjectStore();

  @BeforeEach
  void enableArchive() {
    updateSettings(
        Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms", "retain-bytes", "32KiB"));
  }

  @Test
  void laggingConsumerPinsNoDiskAndReadsFromTheArchive() {
    updateSettings(Map.of("max-bytes", "1MiB"));
    commitCommand(new ConsumerCommand.RegisterConsumer("indexer", 0, true, "", ""));

    appendAndArchive(60);

    assertThat(getStatus(nodeB).usedBytes()).isLessThan(256 << 10);
    assertThat(readRecords(nodeB, 0)).hasSize(60);
    assertThat(((ConsumerResponse.ConsumerList) queryNode(new Query.ListConsumers())).consumers().getFirst().lagBytes())
        .isBetween(60 * 30_000L, 60 * 32_000L);
    assertThat(getCommittedLog().getDecisions()).extracting(Decision::type).containsOnly(Decision.Type.POLICY_CHANGE);
  }

  @Test
  void followersShareTheUploads() {
    Set<Integer> uploaderIds = new TreeSet<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof ArchiveMessage.Uploaded) {
        uploaderIds.add(frame.senderId());
      }
    });

    appendAndArchive(8);

    assertThat(uploaderIds).hasSize(4).doesNotContain(nodeA.getNodeId());
  }

  @Test
  void idleLogUploadsItsLastRecordAndThenSendsNoRequest() {
    producer.appendRecord();
    awaitArchive();
    cluster.runFor(OBSERVATION_TIME);
    long requestCount = countRequests();

    cluster.runFor(TIMEOUT);

    assertThat(countRequests()).isEqualTo(requestCount);
  }

  @Test
  void commitWhoseLeaderNeverLearnsTheOutcomeKeepsItsObjects() {
    appendAndArchive(2);
    producer.appendRecord();
    long lastIndex = getRaft(nodeA).getTail().getIndex();
    runUntil("the proposal", () -> Stream.of(nodeB, nodeC, nodeD)
        .allMatch(node -> getRaft(node).getTail().getIndex() > lastIndex));

    cluster.isolateNodes(List.of(nodeA));
    electLeader(nodeB);
    appendAndArchive(4);
    cluster.runFor(OBSERVATION_TIME);

    assertThat(verifyArchive().endOffset()).isEqualTo(7);
  }

  @Test
  void uploadsWithoutAManifestPermitNoDeletionAndANewLeaderReplacesThem() {
    appendAndArchive(1);
    store.refuseRequests((operation, key) -> operation == Operation.PUT && key.contains("/manifests/"));
    appendLargeRecords(6);
    cluster.runFor(OBSERVATION_TIME);
    assertThat(getStatus(nodeB).firstStoredOffset()).isLessThanOrEqualTo(1);
    String orphanKey = listKeys("/entries/").getLast();

    nodeA.kill();
    store.refuseRequests((_, _) -> false);

    awaitArchive();
    assertThat(verifyArchive().endOffset()).isEqualTo(7);
    runUntil("the deletion of the first attempt", () -> !store.getObjects().containsKey(orphanKey));
  }

  @Test
  void storeThatLosesRepliesAndAppliesRequestsLateLosesNothing() {
    store.setFailureProbability(0.2);
    for (SimulatedNode successor : List.of(nodeB, nodeC, nodeD)) {
      appendLargeRecords(12);
      transferLeadership(successor);
      cluster.runFor(ofSeconds(2));
    }
    store.setFailureProbability(0);
    awaitArchive();
    cluster.runFor(ofSeconds(5));

    assertThat(verifyArchive().endOffset()).isEqualTo(36);
  }

  @Test
  void unavailableStoreRefusesAppendsAndIsNamedUntilItReturns() {
    fillLogWithoutStore();

    RetentionExplanation explanation = explainRetention(new Query.ExplainRetention());
    assertThat(explanation.holders().getFirst().type()).isEqualTo(RetentionExplanation.Type.ARCHIVE);
    assertThat(explanation.archive().orElseThrow().problem()).contains("simulated failure");
    assertThat(explainRetention(new Query.ExplainRetention(false)).holders()).isEmpty();
    assertThat(trimLog()).isZero();

    store.refuseRequests((_, _) -> false);
    awaitArchive();
    appendAndArchive(4);
    assertThat(explainRetention(new Query.ExplainRetention()).archive().orElseThrow().problem()).isEmpty();
  }

  @Test
  void replacedStorePermitsNoDeletionUntilTheOriginalReturns() {
    appendAndArchive(2);
    cluster.runFor(TIMEOUT);
    // This entry lets ArchiveIsComplete check the last sweep while the store is intact.
    commitCommand(new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    Map<String, byte[]> originalObjects = Map.copyOf(store.getObjects());
    store.getObjects().clear();

    appendLargeRecords(6);
    cluster.runFor(OBSERVATION_TIME);
    int objectCount = store.getObjects().size();
    cluster.runFor(TIMEOUT);

    assertThat(getStatus(nodeB).firstStoredOffset()).isLessThanOrEqualTo(2);
    assertThat(store.getObjects()).hasSize(objectCount);
    assertThat(explainRetention(new Query.ExplainRetention()).archive().orElseThrow().problem()).contains("is missing");

    store.getObjects().clear();
    store.getObjects().putAll(originalObjects);
    awaitArchive();
    assertThat(verifyArchive().endOffset()).isEqualTo(8);
    assertThat(readRecords(nodeB, 0)).hasSize(8);
  }

  /** The replacement begins with the first write to {@code directory}, and lasts for {@code requestCount} requests. */
  @ParameterizedTest
  @CsvSource({"/entries/,1", "/entries/,12", "/manifests/,1", "/manifests/,2", "/manifests/,3", "/manifests/,12"})
  void storeThatIsReplacedDuringTheFirstUploadLosesNothing(String directory, int requestCount) {
    appendAndArchive(1);
    updateSettings(Map.of("archive-uri", "", "retain-bytes", "1MiB"));
    appendLargeRecords(2);
    cluster.runFor(OBSERVATION_TIME);
    store.replaceContent((operation, key) -> operation == Operation.PUT && key.contains(directory), requestCount);

    updateSettings(Map.of("archive-uri", SimulatedObjectStore.URI, "retain-bytes", "32KiB"));
    awaitArchive();
    appendAndArchive(4);

    assertThat(verifyArchive().endOffset()).isEqualTo(7);
    assertThat(readRecords(nodeB, 0)).hasSize(7);
  }

  @Test
  void newLogUploadsNothingToAStoreThatReplacesTheOneOfOtherLogs() {
    appendAndArchive(1);
    cluster.runFor(TIMEOUT);
    store.replaceContent((_, _) -> true, Integer.MAX_VALUE);
    long putCount = store.getRequestCount(Operation.PUT);

    cluster.createLog("other", Map.of("archive-uri", SimulatedObjectStore.URI));
    cluster.runFor(TIMEOUT);

    assertThat(store.getRequestCount(Operation.PUT)).isEqualTo(putCount);
    store.replaceContent((_, _) -> true, 0);
    runUntil("the new log's manifest", () -> listKeys("/manifests/").stream().anyMatch(key -> key.startsWith("other")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionWaitsUntilItIsArchivedOrTheArchiveIsGivenUp(boolean isGivenUp) {
    Response.LogLocation other = cluster.createLog("other", Map.of("archive-uri", SimulatedObjectStore.URI));
    cluster.runFor(OBSERVATION_TIME);
    store.refuseRequests((_, _) -> true);
    new Producer(cluster, client, other).appendRecord();

    var deletion = client.getAsyncClient().deleteLog(other, ofSeconds(8));
    assertThatThrownBy(() -> cluster.awaitResult(deletion)).hasMessageContaining("waits for the last upload");
    restartNode(cluster.awaitLeader(other.logId()));
    if (isGivenUp) {
      cluster.awaitResult(client.getAsyncClient().commitCommand(other,
          new PolicyCommand.UpdateSettings(Map.of("archive-uri", "")), TIMEOUT));
    } else {
      store.refuseRequests((_, _) -> false);
    }

    runUntil("the removal",
        () -> cluster.getNodes().stream().allMatch(node -> node.findReplica(other.logId()).isEmpty()));
    ArchiveReader reader = new ArchiveReader(store.getDirectView());
    assertThat(reader.selectManifest("other", "").deleted()).isEqualTo(!isGivenUp);
    assertThat(reader.selectManifest("other", "").getRange().endOffset()).isEqualTo(isGivenUp ? 0 : 1);
  }

  @Test
  void operatorGivesUpUnarchivedRecordsWithADecision() {
    fillLogWithoutStore();

    updateSettings(Map.of("archive-uri", ""));
    appendLargeRecords(4);

    assertThat(getCommittedLog().getDecisions()).extracting(Decision::reason)
        .contains("archive-uri changed from '" + SimulatedObjectStore.URI + "' to ''");
  }

  @Test
  void archiveCannotBeRemovedWhileItHasTheOnlyCopyOfReadableRecords() {
    appendAndArchive(6);

    assertThatThrownBy(() -> updateSettings(Map.of("archive-uri", ""))).hasMessageContaining("only in its archive");
  }

  @Test
  void uriOutsideTheRootsOrWithCredentialsIsRefusedWithoutAnEntry() {
    appendAndArchive(1);
    cluster.runFor(OBSERVATION_TIME);
    long commitIndex = getCommittedLog().getCommitIndex();

    assertThatThrownBy(() -> updateSettings(Map.of("archive-uri", SimulatedObjectStore.URI + "-other")))
        .hasMessageContaining("archive-roots");
    assertThatThrownBy(() -> cluster.createLog("other", Map.of("archive-uri", "s3://other")))
        .hasMessageContaining("archive-roots");
    assertThatThrownBy(() -> updateSettings(Map.of("archive-uri", "s3://user:secret@archive/simulation")))
        .hasMessageContaining("without credentials").hasMessageNotContaining("secret");
    assertThat(getCommittedLog().getCommitIndex()).isEqualTo(commitIndex);
  }

  @Test
  void segmentsWithoutRecordsStayUntilTheyAreArchived() {
    appendAndArchive(1);
    store.refuseRequests((_, _) -> true);
    publishSnapshot();
    trimLog();

    for (int count = 0; count < 60; count++) {
      commitCommand(new SnapshotCommand.PublishExternalSnapshot(1, "ledger", "file:/" + "x".repeat(900), 1, ""));
    }
    store.refuseRequests((_, _) -> false);

    appendAndArchive(1);
    assertThat(verifyArchive().endOffset()).isEqualTo(2);
  }

  @Test
  void replicaWithAnEmptyDiskCopiesOnlyTheLocalRecordsAndServesAll() {
    appendAndArchive(8);

    nodeB.eraseDisk();
    nodeB.start();
    cluster.awaitConvergence(logId);

    assertThat(getStatus(nodeB).firstStoredOffset()).isPositive();
    assertThat(readRecords(nodeB, 0)).hasSize(8);
    restartNode(nodeC);
    assertThat(readRecords(nodeC, 0)).hasSize(8);
  }

  @Test
  void slowReadIsNotCancelledAndDelaysNoLocalReader() {
    appendAndArchive(6);
    store.setLatency(ofSeconds(4), ofSeconds(4));

    var slowRead = client.readRecords(log, new SubscriptionSpec(0, false, false, nodeB.getNodeId(), "", TIMEOUT));
    cluster.runFor(OBSERVATION_TIME);

    assertThat(readRecords(nodeB, 5)).hasSize(1);
    assertThat(slowRead).isNotDone();
    assertThat(cluster.awaitResult(slowRead)).hasSize(6);
  }

  @Test
  void readerContinuesOnAnotherReplicaWhileTheIndexGrows() {
    appendAndArchive(12);
    store.setLatency(Duration.ofMillis(300), Duration.ofMillis(300));
    AtomicInteger serverId = new AtomicInteger();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof ReadResponse.Records && frame.receiverId() == client.getHostId()) {
        serverId.set(frame.senderId());
      }
    });
    var read = client.readRecords(log, new SubscriptionSpec(0, false, false, 0, "", TIMEOUT));
    runUntil("the first record", () -> serverId.get() != 0);

    cluster.getNode(serverId.get()).kill();
    appendLargeRecords(12);

    assertThat(cluster.awaitResult(read)).hasSize(12);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "damaged"})
  void unreadableObjectFailsTheReadWithItsName(String defect) {
    appendAndArchive(8);
    cluster.runFor(OBSERVATION_TIME);
    String key =
        listKeys("/entries/").stream().filter(name -> store.getObjects().get(name).length > 30_000).toList().get(2);
    byte[] content = store.getObjects().remove(key);
    if (defect.equals("damaged")) {
      byte[] damaged = content.clone();
      damaged[content.length / 2] ^= 1;
      store.getObjects().put(key, damaged);
    }

    assertThatThrownBy(() -> readRecords(nodeB, 0)).hasMessageContaining(key + " is " + defect)
        .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA);
    assertThatThrownBy(this::verifyArchive).hasMessageContaining(key + " is " + defect);
    store.getObjects().put(key, content);
  }

  @Test
  void lookupByTimeReadsOnePathOfTheIndexAndNothingAfterTheLastRecord() {
    // The archive then begins with a segment that has no record, and so expires at once.
    cluster.runFor(ofSeconds(1));
    appendAndArchive(20);
    cluster.runFor(ofSeconds(1));
    long timeMillis = nodeA.findReplica(logId).orElseThrow().getTimeMillis();
    appendAndArchive(20);
    cluster.runFor(OBSERVATION_TIME);
    long requestCount = countRequests();

    assertThat(queryNode(new Query.FindOffset(timeMillis + 3_600_000))).isEqualTo(new ReadResponse.OffsetFound(40));
    assertThat(queryNode(new Query.FindTimestamp(Long.MAX_VALUE))).isEqualTo(ReadResponse.TimestampFound.NONE);
    assertThat(countRequests()).isEqualTo(requestCount);
    assertThat(queryNode(new Query.FindOffset(timeMillis))).isEqualTo(new ReadResponse.OffsetFound(20));
    assertThat(countRequests()).isBetween(requestCount + 1, requestCount + 3);
    assertThat(queryNode(new Query.FindOffset(1))).isEqualTo(new ReadResponse.OffsetFound(0));
    assertThat(((ReadResponse.TimestampFound) queryNode(new Query.FindTimestamp(0))).offset()).isZero();
  }

  @Test
  void archiveRetainStopsAtACheckpointAndDeletesTheObjectsBelowIt() {
    commitCommand(new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    appendAndArchive(20);
    String firstKey = listKeys("/entries/").getFirst();
    commitCommand(new ConsumerCommand.Checkpoint("audit", ConsumerCommand.Checkpoint.ANY_EPOCH, 10));

    updateSettings(Map.of("archive-retain", "10s", "snapshot-policy", "position"));
    cluster.runFor(OBSERVATION_TIME);
    assertThat(getStatus(nodeA).floorOffset()).isZero();

    runUntil("the expiry", () -> getStatus(nodeA).floorOffset() == 10 && !store.getObjects().containsKey(firstKey));
    cluster.runFor(OBSERVATION_TIME);
    assertThat(readRecords(nodeB, 10)).hasSize(10);
    assertThat(((Failure) queryNode(new Query.FindOffset(1))).code()).isEqualTo(ErrorCode.BELOW_FLOOR);
  }

  @Test
  void replicaThatMissedACutReportsNoDamageForTheDeletedObjects() {
    appendAndArchive(8);
    cluster.runFor(OBSERVATION_TIME);
    String firstKey = listKeys("/entries/").getFirst();
    filter.isolateNodes(nodeE);
    deleteExistingEntries();
    runUntil("the deletion of the first object", () -> !store.getObjects().containsKey(firstKey));

    var read = client.readRecords(log, new SubscriptionSpec(0, false, true, nodeE.getNodeId(), "", TIMEOUT));
    cluster.runFor(OBSERVATION_TIME);
    removeFaults();

    assertThatThrownBy(() -> cluster.awaitResult(read)).hasFieldOrPropertyWithValue("code", ErrorCode.BELOW_FLOOR);
  }

  @Test
  void originalDeletesNothingThatARestoreRefersTo() {
    appendAndArchive(6);
    cluster.awaitResult(client.uploadSnapshot(log, 3, "ledger", new byte[1000]));
    appendAndArchive(1);
    cluster.runFor(OBSERVATION_TIME);
    assertThat(verifyArchive().snapshotCount()).isOne();
    ArchiveReader reader = new ArchiveReader(store.getDirectView());
    Manifest restored = reader.selectManifest("orders", "");
    ArchiveRestore.prepareRestore(reader, restored.keys(), ArchiveRestore.Target.END,
        new PendingRestore("operator", "drill"),
        Map.of(), 1, restored.timeMillis());
    appendAndArchive(1);
    String laterKey = listKeys("/entries/").getLast();

    appendAndArchive(4);
    publishSnapshot();
    trimLog();

    runUntil("the deletion of later objects", () -> !store.getObjects().containsKey(laterKey));
    cluster.runFor(OBSERVATION_TIME);
    assertThat(ArchiveVerifier.verifyInstance(new ArchiveReader(store.getDirectView()), restored).endOffset())
        .isEqualTo(7);
  }

  private void fillLogWithoutStore() {
    store.refuseRequests((_, _) -> true);
    updateSettings(Map.of("max-bytes", "1MiB", "snapshot-policy", "position", "archive-retain", "1s"));
    Producer refused = new Producer(cluster, client, log);
    assertThatThrownBy(() -> IntStream.range(0, 60).forEach(_ -> cluster.awaitResult(refused.startAppend(30_000))))
        .hasMessageContainingAll("refuses appends", "the archive");
  }

  /** Each record fills a segment. */
  private void appendLargeRecords(int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      cluster.awaitResult(producer.startAppend(30_000));
    }
  }

  private void appendAndArchive(int recordCount) {
    appendLargeRecords(recordCount);
    awaitArchive();
  }

  private void awaitArchive() {
    runUntil("the upload of all records", () -> getCommittedLog().getRetention().archive().orElseThrow().archived()
        .offset() == getCommittedLog().getCommitOffset());
    cluster.runFor(NORMAL_LATENCY);
  }

  private ArchiveVerifier.Report verifyArchive() {
    ArchiveReader reader = new ArchiveReader(store.getDirectView());
    return ArchiveVerifier.verifyInstance(reader, reader.selectManifest("orders", ""));
  }

  private List<String> listKeys(String directory) {
    return store.getObjects().keySet().stream().filter(key -> key.contains(directory)).toList();
  }

  private long countRequests() {
    return Stream.of(Operation.values()).mapToLong(store::getRequestCount).sum();
  }

  private RetentionExplanation explainRetention(Query query) {
    return ((RetentionResponse.Explanation) queryNode(query)).explanation();
  }

  private Response queryNode(Query query) {
    return callNode(nodeB, new LogRequest.Inspect(logId, query));
  }
}
