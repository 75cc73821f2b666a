package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AccessAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.model.Right;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk restore of the metadata log loses the revocations since the copy. */
@Tag("long")
class RestoredRightsTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final Grant REVOKED_GRANT = new Grant("former", Right.ADMIN, "*");

  private @TempDir Path directory;

  @Test
  void honorsNoRestoredRightUntilAdminUserConfirms() throws Exception {
    try (var cluster = new SecureCluster(directory, 3, Map.of())) {
      cluster.admin.getAdmin().createLog("orders");
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      cluster.admin.getAccess().addGrant(new Grant("reader", Right.READ, "orders"));
      AccessAdmin.NewToken token = cluster.admin.getAccess().createToken("admin", Optional.empty());

      for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
        backUpNodes(cluster);
        assertThat(cluster.connectUser("reader").getAdmin().listConsumers("orders")).isEmpty();
        cluster.admin.getAccess().removeGrant(REVOKED_GRANT);
        cluster.admin.getAccess().revokeToken(token.tokenId());

        restoreNodes(cluster);

        TidemarkClient former = cluster.connectUser("former");
        TidemarkClient tokenHolder = cluster.connectClient(cluster.createTokenCredentials(token.token()));
        assertSuspendedOnEveryNode(cluster);
        assertSuspended(() -> former.getAdmin().trimLog("orders"));
        assertSuspended(former.getAccess()::confirmRights);
        assertSuspended(tokenHolder.getAccess()::confirmRights);
        restartNodes(cluster, _ -> {});
        assertSuspendedOnEveryNode(cluster);
        assertSuspended(() -> cluster.connectUser("reader").getAdmin().listConsumers("orders"));

        cluster.admin.getAccess().confirmRights();
        assertThat(cluster.connectUser("reader").getAdmin().listConsumers("orders")).isEmpty();
      }
    }
  }

  /** No file outside the copy records the revocation. A reboot has erased the witnesses. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendsRightsOnNewHostsOrAfterRestoreWithMarkers(boolean restoresMarkers) throws Exception {
    Path markers = directory.resolve("markers");
    Path markerBackup = directory.resolve("marker-backup");
    try (var cluster = new SecureCluster(directory, 3, Map.of("marker-directory", markers.toString()))) {
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      backUpNodes(cluster, () -> copyTree(markers, markerBackup));
      cluster.admin.getAccess().removeGrant(REVOKED_GRANT);

      restoreNodes(cluster, () -> {
        discardTree(directory.resolve("witness"));
        discardTree(markers);
        if (restoresMarkers) {
          Files.move(markerBackup, markers);
        }
      });

      assertSuspendedOnEveryNode(cluster);
      cluster.admin.getAccess().confirmRights();
      assertAllowedOnEveryNode(cluster);
    }
  }

  /** A known issue: a backup of release 0.3.0 has no file that tells it from its original. */
  @Test
  void expectedToFailSuspendsRightsOfOlderBackupOnNewHosts() throws Exception {
    Path markers = directory.resolve("markers");
    try (var cluster = new SecureCluster(directory, 3, Map.of("marker-directory", markers.toString()))) {
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      backUpNodes(cluster);
      for (int nodeId : NODE_IDS) {
        Files.delete(getBackupPath(cluster.getConfig(nodeId).dataDirectory()).resolve("copy-count"));
      }
      cluster.admin.getAccess().removeGrant(REVOKED_GRANT);

      restoreNodes(cluster, () -> {
        discardTree(directory.resolve("witness"));
        discardTree(markers);
      });

      // This call fails once the bug is fixed.
      assertAllowedOnEveryNode(cluster);
    }
  }

  @Test
  void keepsRightsAfterRollingMoveToOtherDisksAndPowerLossWithoutMarkers() throws Exception {
    Path markers = directory.resolve("markers");
    try (var cluster = new SecureCluster(directory, 3, Map.of("marker-directory", markers.toString()))) {
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      for (int nodeId : NODE_IDS) {
        waitUntilLogsAreFlushed(cluster);
        cluster.stopNode(nodeId);
        Path data = cluster.getConfig(nodeId).dataDirectory();
        copyTree(discardTree(data), data);
        cluster.startNode(nodeId);
      }
      waitUntilLogsAreFlushed(cluster);

      restartNodes(cluster, _ -> {}, () -> {
        discardTree(directory.resolve("witness"));
        discardTree(markers);
      });

      assertAllowedOnEveryNode(cluster);
    }
  }

  /** With {@code restoredFormat} 3 the format is never raised, as while a member is down. */
  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.CURRENT})
  void suspendsRightsOfCopyFromFormat3(int restoredFormat) throws Exception {
    try (var cluster = new SecureCluster(directory, 3, Map.of(), FormatVersion.V3)) {
      cluster.admin.getAdmin().createLog("orders");
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      backUpNodes(cluster);
      cluster.admin.getAccess().removeGrant(REVOKED_GRANT);
      cluster.admin.getAdmin().updateSettings("orders", Map.of("max-record-bytes", "1KiB"));
      cluster.setMaxFormatVersion(restoredFormat);

      restoreNodes(cluster);

      assertSuspendedOnEveryNode(cluster);
      restartNodes(cluster, _ -> {});
      assertSuspendedOnEveryNode(cluster);
      TidemarkClient former = cluster.connectUser("former");
      assertSuspended(() -> former.getAdmin().listConsumers("orders"));
      cluster.admin.getAccess().confirmRights();
      assertThat(former.getAdmin().listConsumers("orders")).isEmpty();
      cluster.setMaxFormatVersion(FormatVersion.CURRENT);
      restartNodes(cluster, _ -> {});
      assertAllowedOnEveryNode(cluster);
    }
  }

  @Test
  void honorsNoRestoredRightWhileTheMetadataLogIsUnavailable() throws Exception {
    try (var cluster = new SecureCluster(directory, 3, Map.of())) {
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      Path data = cluster.getConfig(1).dataDirectory();
      SecureCluster.waitUntil("the stored rights", () -> Files.exists(data.resolve("access")));
      cluster.stopNode(1);
      copyTree(data, directory.resolve("backup"));
      cluster.startNode(1);
      cluster.admin.getAccess().removeGrant(REVOKED_GRANT);
      SecureCluster.waitUntil("the revocation on node 1", () -> isDenied(cluster, ErrorCode.ACCESS_DENIED));
      // With node 2 stopped, a commit shows that node 1 has flushed and recorded it in its witness.
      cluster.stopNode(2);
      cluster.admin.getAccess().addGrant(new Grant("reader", Right.READ, "orders"));
      List.of(1, 3).forEach(cluster::stopNode);
      Files.move(data, directory.resolve("discarded"));
      Files.move(directory.resolve("backup"), data);

      cluster.startNode(1);

      SecureCluster.waitUntil("the deletion of the restored rights", () -> !Files.exists(data.resolve("access")));
      assertThat(isDenied(cluster, ErrorCode.REPLICA_UNAVAILABLE)).isTrue();
    }
  }

  /** The witness of node 1 matches its restored disk, since it has been down since the backup. */
  @Test
  void honorsNoRestoredRightOnNodeThatShowsNoRollback() throws Exception {
    try (var cluster = new SecureCluster(directory, 3, Map.of())) {
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      Path data = cluster.getConfig(1).dataDirectory();
      assertAllowedOnEveryNode(cluster);
      waitUntilLogsAreFlushed(cluster);
      SecureCluster.waitUntil("the stored rights", () -> Files.exists(data.resolve("access")));
      cluster.stopNode(1);
      cluster.admin.getAccess().removeGrant(REVOKED_GRANT);
      List.of(2, 3).forEach(cluster::stopNode);
      copyTree(discardTree(data), data);

      cluster.startNode(1);

      assertThat(isDenied(cluster, ErrorCode.REPLICA_UNAVAILABLE)).isTrue();
    }
  }

  private static boolean isDenied(SecureCluster cluster, ErrorCode code) {
    return findDenial(cluster, 1).filter(failure -> failure.code() == code).isPresent();
  }

  private static Optional<Failure> findDenial(SecureCluster cluster, int nodeId) {
    return cluster.getNode(nodeId).getSecurity()
        .authorize(Identity.ofUser("former"), new Permission.Describe("orders")).join();
  }

  /** No node may allow the request at any time, but one that has just started may be unavailable. */
  private static void assertSuspendedOnEveryNode(SecureCluster cluster) throws Exception {
    for (int nodeId : NODE_IDS) {
      SecureCluster.waitUntil("node " + nodeId + " reports the suspension", () -> findDenial(cluster, nodeId)
          .orElseThrow(() -> new AssertionError("node " + nodeId + " honors the revoked grant")).message()
          .contains("'tidemark access confirm'"));
    }
  }

  /** Reads the metadata log first, because a node without a majority decides by its stored rights. */
  private static void assertAllowedOnEveryNode(SecureCluster cluster) throws Exception {
    for (int nodeId : NODE_IDS) {
      SecureCluster.waitUntil("node " + nodeId + " has read the rights",
          () -> cluster.getNode(nodeId).getSecurity().refreshStore().join());
      assertThat(findDenial(cluster, nodeId)).isEmpty();
    }
  }

  private interface FileChange {
    void apply() throws IOException;
  }

  private interface DirectoryChange {
    void apply(Path dataDirectory) throws IOException;
  }

  private static void backUpNodes(SecureCluster cluster, FileChange... otherChanges) throws Exception {
    waitUntilLogsAreFlushed(cluster);
    restartNodes(cluster, data -> copyTree(data, getBackupPath(data)), otherChanges);
  }

  private void restoreNodes(SecureCluster cluster, FileChange... otherChanges) throws Exception {
    waitUntilLogsAreFlushed(cluster);
    restartNodes(cluster, data -> {
      discardTree(data);
      Files.move(getBackupPath(data), data);
    }, otherChanges);
  }

  private static void restartNodes(SecureCluster cluster, DirectoryChange change, FileChange... otherChanges)
      throws IOException {
    NODE_IDS.forEach(cluster::stopNode);
    for (FileChange otherChange : otherChanges) {
      otherChange.apply();
    }
    for (int nodeId : NODE_IDS) {
      change.apply(cluster.getConfig(nodeId).dataDirectory());
      cluster.startNode(nodeId);
    }
  }

  /**
   * A voter that has flushed nothing since its copy looks intact. The restore then looks like two faulty disks of
   * three, and the log waits for {@code log trust-disks}.
   */
  private static void waitUntilLogsAreFlushed(SecureCluster cluster) throws Exception {
    for (Response.LogLocation log : cluster.admin.getAdmin().listLogs()) {
      // The query passes a barrier, so the first entry of the present term is committed.
      cluster.admin.getAdmin().listConsumers(log.name());
      waitUntilFlushed(cluster, log.name());
    }
    waitUntilFlushed(cluster, "tidemark.metadata");
  }

  private static void waitUntilFlushed(SecureCluster cluster, String logName) throws Exception {
    SecureCluster.waitUntil("every voter of " + logName + " is active and has flushed every entry", () -> {
      List<ReplicaStatus> reports = cluster.admin.getAdmin().getLogStatus(logName).replicas().stream()
          .flatMap(replica -> replica.status().stream())
          .filter(status -> status.state() == ReplicaStatus.State.ACTIVE && status.leaderId() != 0).toList();
      return reports.size() == NODE_IDS.size() && reports.stream()
          .flatMap(status -> Stream.of(status.durableIndex(), status.commitIndex())).distinct().count() == 1;
    });
  }

  private static Path getBackupPath(Path dataDirectory) {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + "-backup");
  }

  /** Moves the directory aside, and returns its new path. */
  private Path discardTree(Path path) throws IOException {
    return Files.move(path, Files.createTempDirectory(directory, "discarded").resolve("tree"));
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private static void assertSuspended(ThrowingCallable request) {
    assertThatThrownBy(request).hasMessageContaining("'tidemark access confirm'").isInstanceOfSatisfying(
        TidemarkException.class, exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.ACCESS_DENIED));
  }
}
