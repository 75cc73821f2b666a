package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.ArchiveAudit;
import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.InstanceSelector;
import io.tidemark.archive.store.ArchiveException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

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
