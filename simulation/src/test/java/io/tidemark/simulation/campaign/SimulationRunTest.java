package io.tidemark.simulation.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.simulation.fault.FaultKind;
import io.tidemark.simulation.invariant.RarePath;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SimulationRunTest {
  private static final int SEED_COUNT = 120;
  private static final int QUICK_SEED_COUNT = 12;

  @Test
  void promisesHoldOnTheFirstSeeds() {
    runSeeds(QUICK_SEED_COUNT);
  }

  @Test
  @Tag("long")
  void promisesHoldAndRarePathsAreReachedOnFixedSeeds() {
    CampaignReport report = runSeeds(SEED_COUNT);

    List<Enum<?>> expectedPaths = new ArrayList<>(List.of(FaultKind.values()));
    expectedPaths.addAll(List.of(ReplicaEvent.ACTIVE_BY_WITNESS, ReplicaEvent.ACTIVE_BY_REJOIN,
        ReplicaEvent.ACTIVE_BY_UNANIMOUS_ELECTION, ReplicaEvent.SUFFIX_TRUNCATED, ReplicaEvent.CHECKPOINT_INSTALLED,
        ReplicaEvent.SEGMENTS_DELETED, RarePath.DUPLICATE_BATCH, RarePath.APPEND_ABSENT, RarePath.BELOW_FLOOR,
        RarePath.CONSUMER_EVICTED, RarePath.SNAPSHOT_STORED, RarePath.CRASH_WITHIN_DISK_TASK,
        RarePath.POWER_LOSS_DURING_UPGRADE, RarePath.POWER_LOSS_AFTER_UPGRADE, RarePath.STALE_TOKEN_REFUSED));
    assertThat(expectedPaths).filteredOn(path -> report.getRunCount(path) == 0).as("paths that no run reached")
        .isEmpty();
  }

  @Test
  @Tag("long")
  void seedReproducesItsRunWithAndWithoutTrace() {
    for (long seed = 1; seed <= 3; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();
      RunResult first = SimulationRun.runSeed(seed, firstTrace::add);
      SimulationRun.runSeed(seed, secondTrace::add);
      RunResult untraced = SimulationRun.runSeed(seed, null);

      assertThat(removeArrayIdentities(secondTrace)).isNotEmpty().isEqualTo(removeArrayIdentities(firstTrace));
      assertThat(untraced.fingerprint()).isEqualTo(first.fingerprint());
      assertThat(untraced.stepCount()).isEqualTo(first.stepCount());
    }
  }

  /** Runs the seeds from 1 to {@code seedCount}, and fails if one violates an invariant. */
  private static CampaignReport runSeeds(int seedCount) {
    CampaignReport report = new CampaignReport();
    LongStream.rangeClosed(1, seedCount).parallel().mapToObj(seed -> SimulationRun.runSeed(seed, null))
        .forEach(result -> {
          result.failure().ifPresent(failure -> {
            throw new AssertionError(
                "seed " + result.seed() + " failed; replay it with simulation/run-campaign --seeds "
                    + result.seed() + " --trace",
                failure);
          });
          report.addResult(result);
        });
    return report;
  }

  /** A message prints a byte array as its identity hash code. */
  private static List<String> removeArrayIdentities(List<String> trace) {
    Pattern identity = Pattern.compile("\\[B@\\w+");
    return trace.stream().map(line -> identity.matcher(line).replaceAll("")).toList();
  }
}
