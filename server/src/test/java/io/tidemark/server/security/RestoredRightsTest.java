package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AccessAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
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

/** A disk restore of the metadata log loses the revocations since the copy. */
@Tag("long")
class RestoredRightsTest {
  private static final Grant REVOKED_GRANT = new Grant("former", Right.ADMIN, "*");

  private @TempDir Path directory;

  @Test
  void honorsNoRestoredRightUntilAdminUserConfirms() throws Exception {
    try (var cluster = new SecureCluster(directory, 1, Map.of())) {
      cluster.admin.getAdmin().createLog("orders");
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      cluster.admin.getAccess().addGrant(new Grant("reader", Right.READ, "orders"));
      AccessAdmin.NewToken token = cluster.admin.getAccess().createToken("admin", Optional.empty());

      for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
        String backupName = "backup-" + restoreCount;
        restartOnlyNode(cluster, data -> copyTree(data, directory.resolve(backupName)));
        assertThat(cluster.connectUser("reader").getAdmin().listConsumers("orders")).isEmpty();
        cluster.admin.getAccess().removeGrant(REVOKED_GRANT);
        cluster.admin.getAccess().revokeToken(token.tokenId());

        restartOnlyNode(cluster, data -> {
          Files.move(data, directory.resolve(backupName + "-discarded"));
          Files.move(directory.resolve(backupName), data);
        });

        TidemarkClient former = cluster.connectUser("former");
        TidemarkClient tokenHolder = cluster.connectClient(cluster.createTokenCredentials(token.token()));
        assertSuspended(() -> former.getAdmin().trimLog("orders"));
        assertSuspended(former.getAccess()::confirmRights);
        assertSuspended(tokenHolder.getAccess()::confirmRights);
        restartOnlyNode(cluster, _ -> {});
        assertSuspended(() -> cluster.connectUser("reader").getAdmin().listConsumers("orders"));

        cluster.admin.getAccess().confirmRights();
        assertThat(cluster.connectUser("reader").getAdmin().listConsumers("orders")).isEmpty();
      }
    }
  }

  /** A known issue: no file outside the copy of the host records the revocation. */
  @Test
  void expectedToFailHonorsNoRevokedRightAfterRestoreWithMarkers() throws Exception {
    Path host = Files.createDirectory(directory.resolve("host"));
    try (var cluster = new SecureCluster(host, 1, Map.of("marker-directory", host.resolve("markers").toString()))) {
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      restartOnlyNode(cluster, _ -> copyTree(host, directory.resolve("backup")));
      cluster.admin.getAccess().removeGrant(REVOKED_GRANT);
      assertThat(isDenied(cluster, ErrorCode.ACCESS_DENIED)).isTrue();

      restartOnlyNode(cluster, _ -> {
        Files.move(host, directory.resolve("discarded"));
        Files.move(directory.resolve("backup"), host);
      });

      // This call throws ACCESS_DENIED once the bug is fixed.
      cluster.connectUser("former").getAccess().addGrant(new Grant("reader", Right.READ, "orders"));
      assertThat(isDenied(cluster, ErrorCode.ACCESS_DENIED)).isFalse();
    }
  }

  @Test
  void suspendsRightsOfCopyFromFormat3() throws Exception {
    try (var cluster = new SecureCluster(directory, 1, Map.of(), FormatVersion.V3)) {
      cluster.admin.getAdmin().createLog("orders");
      cluster.admin.getAccess().addGrant(REVOKED_GRANT);
      restartOnlyNode(cluster, data -> copyTree(data, directory.resolve("backup")));
      cluster.admin.getAccess().removeGrant(REVOKED_GRANT);
      cluster.setMaxFormatVersion(FormatVersion.CURRENT);

      restartOnlyNode(cluster, data -> {
        Files.move(data, directory.resolve("discarded"));
        Files.move(directory.resolve("backup"), data);
      });

      TidemarkClient former = cluster.connectUser("former");
      assertSuspended(() -> former.getAdmin().listConsumers("orders"));
      cluster.admin.getAccess().confirmRights();
      assertThat(former.getAdmin().listConsumers("orders")).isEmpty();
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

  private static boolean isDenied(SecureCluster cluster, ErrorCode code) {
    return cluster.getNode(1).getSecurity().authorize(Identity.ofUser("former"), new Permission.Describe("orders"))
        .join().filter(failure -> failure.code() == code).isPresent();
  }

  private interface DirectoryChange {
    void apply(Path dataDirectory) throws IOException;
  }

  /** With several nodes, a log would wait for trust if one of its voters had flushed nothing since the copy. */
  private static void restartOnlyNode(SecureCluster cluster, DirectoryChange change) throws IOException {
    cluster.stopNode(1);
    change.apply(cluster.getConfig(1).dataDirectory());
    cluster.startNode(1);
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
