package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.AccessRestore;
import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.SiteAccess;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.archive.store.ObjectStores;
import io.tidemark.archive.store.S3Options;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Right;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which rights a restore selects from manifests and site objects of different ages. */
class AccessRestoreTest {
  private static final String SITE_UUID = "site-uuid";
  private static final Grant WILDCARD = new Grant("bob", Right.ADMIN, "*");
  private static final Grant EXACT = new Grant("bob", Right.READ, "clicks");
  private static final ArchivedAccess.Token OLD_TOKEN = new ArchivedAccess.Token("bob", "old", 0);
  private static final ArchivedAccess.Token NEW_TOKEN = new ArchivedAccess.Token("bob", "new", 0);

  private final ObjectStores stores = new ObjectStores(new S3Options("", "", "", ""));
  private @TempDir Path directory;
  private ObjectStore store;

  @BeforeEach
  void openStore() {
    store = stores.openStore(directory.toUri().toString());
  }

  @AfterEach
  void closeStores() {
    stores.close();
  }

  @Test
  void omitsWhatLaterManifestOfRelease030Lacks() {
    Manifest stopped =
        putManifest("clicks", 1, new ArchivedAccess(List.of(WILDCARD, EXACT), List.of(OLD_TOKEN), List.of()));
    Manifest later = putManifest("orders", 2, ArchivedAccess.EMPTY);

    for (List<Manifest> restored : List.of(List.of(stopped, later), List.of(stopped))) {
      assertThat(selectConfirmed(restored).grants()).containsExactly(EXACT);
      assertThat(selectConfirmed(restored).tokens()).isEmpty();
    }
  }

  /** Such an archive is identical to that of an idle log whose grant is still valid. */
  @Test
  void omitsUntilConfirmedWhatRelease030MayHaveRevokedAfterItsLogStoppedUploading() {
    Grant recent = new Grant("eve", Right.READ, "orders");
    Manifest stopped = putManifest("clicks", 1, new ArchivedAccess(List.of(EXACT), List.of(OLD_TOKEN), List.of()));
    Manifest later = putManifest("orders", 2, new ArchivedAccess(List.of(recent), List.of(), List.of()));

    assertThat(selectAccess(List.of(stopped)).grants()).isEmpty();
    assertThat(selectAccess(List.of(stopped, later)).grants()).containsExactly(recent);
    assertThat(selectAccess(List.of(stopped, later)).tokens()).isEmpty();
    assertThat(selectConfirmed(List.of(stopped, later)).grants()).containsExactly(EXACT, recent);
    assertThat(selectConfirmed(List.of(stopped, later)).tokens()).containsExactly(OLD_TOKEN);
  }

  @Test
  void keepsOmittedRightsForTheTargetThatOmittedThem() {
    Manifest stopped = putManifest("clicks", 1, new ArchivedAccess(List.of(EXACT), List.of(OLD_TOKEN), List.of()));
    putManifest("orders", 2, ArchivedAccess.EMPTY);
    var restore = new AccessRestore(new ArchiveReader(store), "site", "successor-uuid");
    assertThat(restore.listOmissions()).isEmpty();

    restore.recordOmission(new AccessRestore.Omission(restore.selectAccess(List.of(stopped)).getUnconfirmed(), 0, 0));
    // The target has the id of the lost cluster, and uploads rights of its own.
    new SiteAccess(3, new ArchivedAccess(List.of(), List.of(), List.of(), "successor-uuid", 1, 3),
        createKeys("events")).putAccess(store).join();

    assertThat(restore.listOmissions()).extracting(AccessRestore.Omission::access)
        .containsExactly(new ArchivedAccess(List.of(EXACT), List.of(OLD_TOKEN), List.of()));
    assertThat(selectConfirmed(List.of(stopped)).grants()).containsExactly(EXACT);
    assertThat(new AccessRestore(new ArchiveReader(store), "site", "other-uuid").listOmissions())
        .isEmpty();
  }

  @Test
  void selectsRotatedTokenFromManifestsOfRelease030() {
    Manifest stopped = putManifest("clicks", 1, new ArchivedAccess(List.of(WILDCARD), List.of(OLD_TOKEN), List.of()));
    Manifest later = putManifest("orders", 2, new ArchivedAccess(List.of(WILDCARD), List.of(NEW_TOKEN), List.of()));

    assertThat(selectAccess(List.of(stopped, later)).tokens()).containsExactly(NEW_TOKEN);
  }

  @Test
  void changesOrRemovesOnlyQuotasOfUsersOfLaterManifest() {
    var kept = new Quota("kept", 1, 1, 1);
    var changed = new Quota("changed", 2, 2, 2);
    Manifest earlier = putManifest("clicks", 1, new ArchivedAccess(createGrants("clicks", "kept", "changed", "removed"),
        List.of(), List.of(kept, new Quota("changed", 1, 1, 1), new Quota("removed", 1, 1, 1))));
    Manifest later =
        putManifest("orders", 2,
            new ArchivedAccess(createGrants("orders", "changed", "removed"), List.of(), List.of(changed)));

    assertThat(selectAccess(List.of(earlier, later)).quotas()).containsExactly(changed, kept);
  }

  @Test
  void omitsGrantOfStoppedLogThatOnlySiteObjectShowsRevoked() {
    Manifest stopped = putManifest("clicks", 1, createAccess(1, 1, List.of(EXACT), OLD_TOKEN));
    putSiteAccess("orders", createAccess(2, 2, List.of()));

    assertThat(selectAccess(List.of(stopped)).grants()).isEmpty();
  }

  @Test
  void addsRightsOnlyFromSiteObjectOfRestoredInstance() {
    Manifest stopped = putManifest("clicks", 1, createAccess(1, 1, List.of(EXACT), OLD_TOKEN));
    Manifest later = putManifest("orders", 2, createAccess(1, 1, List.of()));
    putSiteAccess("orders", createAccess(2, 2, List.of(EXACT), NEW_TOKEN));
    putSiteAccess("copy", createAccess(3, 3, List.of(EXACT, WILDCARD), NEW_TOKEN));

    assertThat(selectAccess(List.of(stopped, later)).grants()).containsExactly(EXACT);
    assertThat(selectAccess(List.of(stopped, later)).tokens()).containsExactly(NEW_TOKEN);
  }

  @Test
  void ignoresLateUploadOfNodeWithOldRights() {
    Manifest current = putManifest("orders", 1, createAccess(2, 2, List.of(WILDCARD), NEW_TOKEN));
    Manifest cutOff = putManifest("clicks", 2, createAccess(1, 1, List.of(WILDCARD), OLD_TOKEN));

    assertThat(selectAccess(List.of(current, cutOff)).tokens()).containsExactly(NEW_TOKEN);
  }

  @Test
  void omitsGrantRevokedAtLowerPositionAfterDiskRestore() {
    Manifest discarded = putManifest("clicks", 1, createAccess(9, 1, List.of(WILDCARD)));
    Manifest current = putManifest("orders", 2, createAccess(5, 2, List.of()));

    assertThat(selectAccess(List.of(discarded, current)).grants()).isEmpty();
  }

  @Test
  void ignoresSiteObjectOfOtherHistoryOfRestoredLog() {
    Manifest original = putManifest("orders", 1, createAccess(1, 1, List.of(WILDCARD), OLD_TOKEN));
    putForkedSiteAccess("orders", createAccess(2, 2, List.of(WILDCARD)));

    assertThat(selectAccess(List.of(original)).tokens()).containsExactly(OLD_TOKEN);
  }

  @Test
  void ignoresSiteObjectOfOtherLogsForkOnlyAfterLaterUpload() {
    ArchivedAccess access = createAccess(1, 1, List.of(WILDCARD), OLD_TOKEN);
    putManifest("clicks", 1, access);
    putForkedSiteAccess("clicks", createAccess(2, 2, List.of(WILDCARD)));

    assertThat(selectAccess(List.of(putManifest("orders", 1, access))).tokens()).isEmpty();
    assertThat(selectAccess(List.of(putManifest("orders", 3, access))).tokens()).containsExactly(OLD_TOKEN);
  }

  @Test
  void appliesSiteObjectDespiteLaterUploadOfNodeWithOldRights() {
    putManifest("clicks", 2, createAccess(2, 2, List.of(WILDCARD)));
    putSiteAccess("clicks", createAccess(2, 2, List.of(WILDCARD)));
    Manifest cutOff = putManifest("orders", 3, createAccess(1, 1, List.of(WILDCARD), OLD_TOKEN));

    assertThat(selectAccess(List.of(cutOff)).tokens()).isEmpty();
  }

  @Test
  void takesDamagedSiteObjectForRevocation() throws IOException {
    Manifest stopped = putManifest("clicks", 1, createAccess(1, 1, List.of(EXACT)));
    putSiteAccess("clicks", createAccess(1, 1, List.of(EXACT)));
    putSiteAccess("clicks", createAccess(2, 2, List.of(EXACT)));
    try (Stream<Path> files = Files.list(directory.resolve("@access/site/" + SITE_UUID))) {
      List<Path> objects = files.toList();
      assertThat(objects).hasSize(1);
      Files.writeString(objects.getFirst(), "damaged");
    }

    assertThat(selectAccess(List.of(stopped)).grants()).isEmpty();
    assertThat(selectConfirmed(List.of(stopped)).grants()).containsExactly(EXACT);
  }

  @Test
  void selectsNothingForClusterThatWroteManifest() {
    List<Manifest> manifests = List.of(putManifest("clicks", 1, createAccess(1, 1, List.of(EXACT))));

    assertThat(selectAccess(manifests).grants()).containsExactly(EXACT);
    assertThat(
        new AccessRestore(new ArchiveReader(store), "site", SITE_UUID).selectAccess(manifests).current().grants())
        .isEmpty();
  }

  /** The target has the name of the original, as a rebuilt site does. */
  private ArchivedAccess selectAccess(List<Manifest> manifests) {
    return new AccessRestore(new ArchiveReader(store), "site", "successor-uuid").selectAccess(manifests).current();
  }

  private ArchivedAccess selectConfirmed(List<Manifest> manifests) {
    return new AccessRestore(new ArchiveReader(store), "site", "successor-uuid").selectAccess(manifests)
        .confirmRights().current();
  }

  private Manifest putManifest(String logName, long timeMillis, ArchivedAccess access) {
    var manifest = new Manifest(createKeys(logName), new LogDescriptor(1, logName, List.of(1), LogSettings.DEFAULTS, 1),
        List.of(), 0, List.of(), timeMillis, access, false, Optional.empty());
    manifest.putManifest(store, ArchiveKeys.formatName(1, 1)).join();
    return manifest;
  }

  private void putSiteAccess(String writerName, ArchivedAccess access) {
    new SiteAccess(access.changeMillis(), access, createKeys(writerName)).putAccess(store).join();
  }

  /** Stores what a second history of that log does. */
  private void putForkedSiteAccess(String writerName, ArchivedAccess access) {
    var writer = ArchiveKeys.create(writerName, "site", computeLogId(writerName), 7);
    store.putObject(writer.getEntryDirectory() + "object", List.of(new byte[1])).join();
    new SiteAccess(access.changeMillis(), access, writer).putAccess(store).join();
  }

  private static ArchiveKeys createKeys(String logName) {
    return ArchiveKeys.create(logName, "site", computeLogId(logName), 0);
  }

  private static long computeLogId(String logName) {
    return logName.charAt(0) * 100L + logName.length();
  }

  private static ArchivedAccess createAccess(long position, long changeMillis, List<Grant> grants,
      ArchivedAccess.Token... tokens) {
    return new ArchivedAccess(grants, List.of(tokens), List.of(), SITE_UUID, position, changeMillis);
  }

  private static List<Grant> createGrants(String logName, String... users) {
    return Stream.of(users).map(user -> new Grant(user, Right.READ, logName)).toList();
  }
}
