package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendSession;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Right;
import io.tidemark.server.quota.UserUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The parts of quotas that need TLS. The simulator's {@code QuotaTest} has the rates. */
class QuotaEnforcementTest {
  private static final String LOG = "orders";

  private static SecureCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SecureCluster(directory, 1, Map.of());
    cluster.admin.getAdmin().createLog(LOG);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesAConnectionBeyondTheQuotaUntilAnotherCloses() throws Exception {
    cluster.admin.getAccess().setQuota(new Quota("viewer", Quota.UNLIMITED, Quota.UNLIMITED, 1));
    TidemarkClient first = cluster.connectUser("viewer");
    first.getAccess().listAccess();

    assertThatThrownBy(() -> cluster.connectUser("viewer").getAccess().listAccess())
        .hasMessageContaining("quota of connections=1");
    first.close();
    SecureCluster.waitUntil("the connection is released", () -> getUsage("viewer").getConnectionCount() == 0);

    assertThat(cluster.connectUser("viewer").getAccess().listAccess().quotas()).hasSize(1);
  }

  @Test
  void refusesADelayedBatchWhoseRightWasRevokedMeanwhile() throws Exception {
    var grant = new Grant("batch", Right.APPEND, LOG);
    cluster.admin.getAccess().addGrant(grant);
    cluster.admin.getAccess().setQuota(new Quota("batch", 1, Quota.UNLIMITED, Quota.UNLIMITED));
    TidemarkClient client = cluster.connectUser("batch");
    AppendSession session = client.openSession(LOG);
    session.append(null, new byte[1_000]).join();
    CompletableFuture<Long> delayed = session.append(null, new byte[1]);
    SecureCluster.waitUntil("the batch waits", () -> getUsage("batch").getAppends().getThrottledNanos() > 0);

    cluster.admin.getAccess().removeGrant(grant);
    cluster.admin.getAccess().removeQuota("batch");

    assertThatThrownBy(delayed::join).hasMessageContaining("no grant of the right 'append'");
    assertThat(cluster.admin.getAdmin().getOffsets(LOG).endOffset()).isOne();
    assertThatThrownBy(session::close).hasMessageContaining("no grant");
  }

  private static UserUsage getUsage(String user) {
    return cluster.getNode(1).getSecurity().getQuotas().findUsage(Identity.ofUser(user)).orElseThrow();
  }
}
