package io.tidemark.simulation.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class ArchiveRunTest {
  private static final int SEED_COUNT = 60;

  @Test
  void invariantsHoldAndAllActionsAreReachedOnFixedSeeds() {
    CampaignReport report = new CampaignReport();
    LongStream.rangeClosed(1, SEED_COUNT).parallel().mapToObj(seed -> ArchiveRun.runSeed(seed, null))
        .forEach(result -> {
          result.failure().ifPresent(failure -> {
            throw new AssertionError(
                "replay it with simulation/run-campaign --archive --trace --seeds " + result.seed(),
                failure);
          });
          report.addResult(result);
        });

    assertThat(ArchiveAction.values()).filteredOn(action -> report.getRunCount(action) == 0).isEmpty();
  }

  @Test
  void seedReproducesItsRun() {
    assertThat(ArchiveRun.runSeed(1, null).fingerprint()).isEqualTo(ArchiveRun.runSeed(1, null).fingerprint());
  }
}
