package io.tidemark.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.group.InMemoryGroup;
import io.tidemark.bench.verify.FilterVerifier;
import io.tidemark.bench.verify.LogVerifier;
import io.tidemark.bench.verify.RetentionVerifier;
import io.tidemark.bench.verify.Violation;
import io.tidemark.bench.verify.Violations;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadParser;
import io.tidemark.transport.Credentials;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Checks how processes divide a workload, and how their offsets, figures and verdicts merge. */
class ProcessMergeTest {
  private static final Workload WORKLOAD = createWorkload(1);
  private static final LoadOptions OPTIONS = new LoadOptions("", Credentials.NONE, "bench", Map.of(),
      Duration.ofSeconds(1), false, _ -> {});

  private final Violations violations = new Violations(_ -> {});
  private final BenchLog producerLog = createLog(true);
  private final BenchLog readerLog = createLog(false);

  @Test
  void assignsEachClientToOneProcessOfItsRole() throws Exception {
    List<Assignment> assignments = assignRoles(Role.NONE, Role.PRODUCER, Role.BOTH, Role.READER);

    assertThat(assignments).map(assignment -> assignment.selectProducers(WORKLOAD))
        .containsExactly(List.of(), List.of(0), List.of(1, 2, 3), List.of());
    assertThat(assignments).map(assignment -> assignment.selectReaders(WORKLOAD))
        .containsExactly(List.of(), List.of(), List.of(0, 2), List.of(1));
    assertThat(assignments).map(Assignment::isCoordinator).containsExactly(false, true, false, false);
  }

  @Test
  void refusesMissingRoleAndDifferentWorkloads() {
    assertThatThrownBy(() -> assignRoles(Role.READER, Role.NONE)).hasMessageContaining("no process runs the producers");
    assertThatThrownBy(() -> assignRoles(Role.PRODUCER)).hasMessageContaining("no process runs the readers");
    assertThatThrownBy(() -> InMemoryGroup.runProcesses(2,
        group -> Assignment.exchangeRoles(group, Role.BOTH, createWorkload(group.getIndex()), OPTIONS)))
        .hasMessageContaining("process 1 has another workload (seed) than process 0: 1 instead of 0");
  }

  @Test
  void detectsEndBelowOffsetsOfOtherProcess() throws Exception {
    readerLog.history().raiseEndOffsets(8, 9);
    exchangeOffsets();
    producerLog.history().checkEndOffset(() -> 7, Integer::longValue);
    assertViolations(Violation.ACKNOWLEDGED_LOST, Violation.HISTORY_TRUNCATED);
  }

  @Test
  void detectsFloorAboveCheckpointOfOtherProcess() throws Exception {
    readerLog.retention().noteCheckpoint("indexer", 10);
    producerLog.retention().noteSnapshot(20);
    producerLog.retention().checkFloor(11);
    exchangeOffsets();
    assertViolations(Violation.FLOOR_ABOVE_CHECKPOINT);
  }

  @Test
  void detectsFloorAboveSnapshotOfOtherProcess() throws Exception {
    producerLog.retention().noteSnapshot(20);
    readerLog.retention().checkFloor(21);
    exchangeOffsets();
    assertViolations(Violation.FLOOR_ABOVE_SNAPSHOT);
  }

  @Test
  void mergesHistogramsAndCountsOnlyGapsOfAllProcesses() throws Exception {
    List<ObjectNode> results = InMemoryGroup.runProcesses(2, group -> {
      AppendStatistics appends = new AppendStatistics(WORKLOAD, new Timeline(WORKLOAD.durationNanos()));
      // Each process sends every 4 ms, with a latency of 0 or 1 ms.
      for (long sendNanos = 0; sendNanos < WORKLOAD.durationNanos(); sendNanos += 4_000_000) {
        appends.recordSend(sendNanos, sendNanos);
        appends.recordAcknowledgement(0, sendNanos, sendNanos + group.getIndex() * 1_000_000L);
      }
      appends.mergeProcesses(group);
      ObjectNode result = JsonNodeFactory.instance.objectNode();
      appends.addToResult(result);
      return result;
    });

    ObjectNode result = results.getFirst();
    assertThat(results).containsOnly(result);
    assertThat(result.path("achieved_rate").asInt()).isEqualTo(500);
    assertThat(result.at("/ack_ms/p50").asDouble()).isZero();
    assertThat(result.at("/ack_ms/p99").asDouble()).isEqualTo(1);
    assertThat(result.path("longest_ack_gap_ms").asDouble()).isEqualTo(3);
  }

  @Test
  void takesWorstVerdictOfAnyProcess() {
    assertThat(mergeVerdict(createReport(0, Map.of(), List.of()))).isEqualTo("verified");
    assertThat(mergeVerdict(createReport(1, Map.of(), List.of()))).isEqualTo("incomplete");
    assertThat(mergeVerdict(createReport(0, Map.of(), List.of("failure")))).isEqualTo("incomplete");
    assertThat(mergeVerdict(createReport(0, Map.of(Violation.CORRUPT_RECORD, 1L), List.of()))).isEqualTo("violation");
  }

  private static String mergeVerdict(RunReport other) {
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    RunReport.addOutcome(List.of(createReport(0, Map.of(), List.of()), other), 0, 0, result);
    return result.path("result").asString();
  }

  private static RunReport createReport(int unfinishedCount, Map<Violation, Long> counts, List<String> failures) {
    return new RunReport(0, 0, List.of(), unfinishedCount, JsonNodeFactory.instance.objectNode(), Map.of(), counts,
        failures);
  }

  private void exchangeOffsets() throws Exception {
    assertViolations();
    InMemoryGroup.runProcesses(2, group -> {
      BenchLog.exchangeOffsets(group, "offsets", List.of(group.getIndex() == 0 ? producerLog : readerLog));
      return true;
    });
  }

  private void assertViolations(Violation... expected) {
    assertThat(Stream.of(Violation.values()).filter(kind -> violations.getCount(kind) > 0)).containsExactly(expected);
  }

  private BenchLog createLog(boolean publishesSnapshots) {
    LogVerifier history = new LogVerifier("events", 1, violations);
    return new BenchLog("events", history, new RetentionVerifier(history, publishesSnapshots),
        new FilterVerifier(history));
  }

  private static List<Assignment> assignRoles(Role... roles) throws Exception {
    return InMemoryGroup.runProcesses(roles.length,
        group -> Assignment.exchangeRoles(group, roles[group.getIndex()], WORKLOAD, OPTIONS));
  }

  private static Workload createWorkload(int seed) {
    return WorkloadParser.parse("""
        {"seed": %d, "duration_s": 2, "warmup_s": 0, "producers": {"count": 4}}""".formatted(seed)
        .getBytes(StandardCharsets.UTF_8), _ -> {});
  }
}
