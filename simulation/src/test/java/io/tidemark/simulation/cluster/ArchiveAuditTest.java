package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.ArchiveAudit;
import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.InstanceSelector;
import io.tidemark.archive.Retirement;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which missing objects {@code archive verify} takes for damage. */
class ArchiveAuditTest extends ArchiveScenario implements ArchiveAudit.Listener {
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void followsCutThatOvertakesIt() {
    startWithLog(1);
    appendAndArchive("a", 8);
    InstanceSelector selector = createSelector();
    assertThat(selector.listManifests(LOG_NAME)).hasSize(1);

    trimAndSweep(6);

    assertThat(verifyLogs(selector)).containsExactly("verified from 6");
  }

  @Test
  void reportsMissingObject() {
    startWithLog(1);
    appendAndArchive("a", 8);

    cluster.getObjectStore().getObjects().remove(listKeys("/entries/").get(3));

    assertThat(verifyLogs(createSelector())).containsExactly("damaged");
  }

  @Test
  void reportsDamagedRights() {
    startWithLog(1);
    appendAndArchive("a", 1);

    cluster.getObjectStore().getObjects().put("@access/large/uuid/" + ArchiveKeys.formatName(1, 1), new byte[9]);

    assertThat(verifyLogs(createSelector())).containsExactly("verified from 0", "damaged");
  }

  @Test
  void reportsDamagedRestorePoint() {
    startWithLog(1);
    appendAndArchive("a", 1);
    awaitResult(deleteLog(log));
    log = awaitResult(startRestoredLog(prepareRestore(Long.MAX_VALUE)));
    appendAndArchive("b", 1);

    cluster.getObjectStore().getObjects().get(listKeys("/restores/").getFirst())[20] ^= 1;

    assertThat(verifyLogs(createSelector())).containsExactlyInAnyOrder("verified from 0", "damaged");
  }

  @Test
  void readsNoDirectoryThatIsNotOfALog() {
    startWithLog(1);
    appendAndArchive("a", 1);

    cluster.getObjectStore().getObjects().put("lost+found/1/manifests/" + ArchiveKeys.formatName(1, 1), new byte[9]);

    assertThat(verifyLogs(createSelector())).containsExactly("verified from 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAbsentPartitionUnlessItIsRetired(boolean isRetired) {
    startWithLog(1);
    awaitResult(cluster.client.getAsyncClient().createLog("events",
        Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "200ms", "max-bytes", "8MiB"),
        Optional.empty(), 2, TIMEOUT));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNode(1).kill();

    if (isRetired) {
      Retirement.retireInstance(createReader(), createReader().selectManifest("events:0", ""));
    } else {
      listKeys("events:0/").forEach(cluster.getObjectStore().getObjects()::remove);
    }

    assertThat(verifyLogs(createSelector()))
        .containsExactlyElementsOf(isRetired ? List.of("verified from 0", "verified from 0")
            : List.of("verified from 0", "verified from 0", "damaged"));
  }

  private InstanceSelector createSelector() {
    return new InstanceSelector(createReader(), List.of());
  }

  private List<String> verifyLogs(InstanceSelector selector) {
    new ArchiveAudit(createReader(), selector, this).verifyLogs(Optional.empty());
    return outcomes;
  }

  @Override
  public void onVerified(ArchiveVerifier.Report report) {
    outcomes.add("verified from " + report.floorOffset());
  }

  @Override
  public void onAbandoned(ArchiveKeys keys) {
    outcomes.add("abandoned");
  }

  @Override
  public void onDamaged(String logName, ArchiveException damage) {
    outcomes.add("damaged");
  }
}
