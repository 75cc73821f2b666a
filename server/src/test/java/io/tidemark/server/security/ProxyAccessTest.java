package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AccessAdmin;
import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.protocol.model.Right;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.process.ProxyProcess;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProxyAccessTest {
  private static final String LOG = "orders";

  private static SecureCluster cluster;
  private static ProxyProcess proxy;
  private static String proxyAddress;
  private static Path cacheDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 1, Map.of());
    cacheDirectory = Files.createDirectory(directory.resolve("cache"));
    cluster.admin.getAdmin().createLog(LOG);
    try (AppendSession session = cluster.admin.openSession(LOG);
        ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      session.append(null, new byte[]{1}).join();
      proxyAddress = "127.0.0.1:" + socket.getLocalPort();
    }
    proxy = startProxy(cluster.authority.issueProxyCertificate("edge", List.of("127.0.0.1"), SecureCluster.VALIDITY));
    SecureCluster.waitUntil("the proxy is listed", () -> !cluster.admin.getClusterAdmin().listProxies().isEmpty());
  }

  @AfterAll
  static void stopCluster() {
    proxy.close();
    cluster.close();
  }

  @Test
  void servesCertificateOnlyWhileItsUserHasRight() throws IOException {
    TidemarkClient client = cluster.connectUser("auditor");
    cluster.admin.getAccess().addGrant(new Grant("auditor", Right.APPEND, LOG, ""));
    assertFailure(ErrorCode.ACCESS_DENIED, () -> followThroughProxy(client));
    var grant = new Grant("auditor", Right.READ, LOG, "");
    cluster.admin.getAccess().addGrant(grant);
    LogReader reader = followThroughProxy(client);

    cluster.admin.getAccess().removeGrant(grant);

    assertFailure(ErrorCode.ACCESS_DENIED, () -> reader.poll(SecureCluster.TIMEOUT));
  }

  @Test
  void servesTokenUntilItIsRevoked() throws IOException {
    cluster.admin.getAccess().addGrant(new Grant("indexer", Right.READ, LOG, ""));
    AccessAdmin.NewToken token = cluster.admin.getAccess().createToken("indexer", Optional.empty());
    LogReader reader = followThroughProxy(cluster.connectClient(cluster.createTokenCredentials(token.token())));

    cluster.admin.getAccess().revokeToken(token.tokenId());

    assertFailure(ErrorCode.UNAUTHENTICATED, () -> reader.poll(SecureCluster.TIMEOUT));
  }

  @Test
  void namesReadersOnlyToAdministrators() throws Exception {
    cluster.admin.getAccess().addGrant(new Grant("auditor", Right.READ, LOG, ""));
    TidemarkClient user = cluster.connectClient(cluster.createUserCredentials("auditor"));
    try (LogReader _ = followThroughProxy(user)) {
      SecureCluster.waitUntil("the reader is listed",
          () -> !getUsage().readers().isEmpty());

      assertThat(user.getClusterAdmin().listProxies().getFirst().usage().readers()).isEmpty();
    }
  }

  @Test
  void servesNoBlocksToUserWhoClaimsToBeAPeer() throws IOException {
    try (RawConnection connection =
        cluster.openConnection(Address.parse(proxyAddress), cluster.createUserCredentials("admin"))) {
      assertThat(connection.sendRequest(new ProxyRequest.SubscribePeer(1))).isInstanceOfSatisfying(Failure.class,
          failure -> assertThat(failure.code()).isEqualTo(ErrorCode.ACCESS_DENIED));
    }
  }

  @Test
  void servesBlocksToAnotherProxy() throws IOException {
    var credentials =
        SecureCluster.loadCredentials(CertificateFiles.getFiles(cluster.tlsDirectory, Identity.ofProxy("edge")), "");
    try (LogReader _ = followThroughProxy(cluster.admin);
        RawConnection connection = cluster.openConnection(Address.parse(proxyAddress), credentials)) {
      assertThat(
          connection.sendRequest(new ProxyRequest.SubscribePeer(cluster.admin.getAdmin().getLogStatus(LOG).logId())))
          .isInstanceOf(ReadResponse.Subscribed.class);
    }
  }

  @Test
  void keepsTheRecordsOfAPausedReaderInAFileWithoutAName() throws Exception {
    int recordCount = 1_000;
    cluster.admin.getAdmin().createLog("late");
    try (LogReader reader = cluster.admin.openReader("late", ReadOptions.fromFloor().follow(true).proxy(proxyAddress));
        AppendSession session = cluster.admin.openSession("late")) {
      SecureCluster.waitUntil("the reader is listed",
          () -> getUsage().readers().stream().anyMatch(listed -> listed.logName().equals("late")));
      for (int index = 0; index < recordCount; index++) {
        session.append(null, ByteBuffer.allocate(32 << 10).putInt(index).array()).join();
      }
      SecureCluster.waitUntil("the cache uses the disk", () -> getUsage().diskBytes() > 0);
      assertThat(cacheDirectory).isEmptyDirectory();

      while (reader.getNextOffset() < recordCount) {
        reader.poll(SecureCluster.TIMEOUT).forEach(record -> assertThat(
            (long) ByteBuffer.wrap(Objects.requireNonNull(record.value())).getInt()).isEqualTo(record.offset()));
      }

      SecureCluster.waitUntil("the disk is released", () -> getUsage().diskBytes() == 0);
    }
  }

  @Test
  void acceptsNoProxyRequestFromUser() throws IOException {
    var claimed =
        new ProxyInfo(Address.parse(proxyAddress), "rack-9", 0, 0, 0, List.of(), Optional.empty(), Optional.empty(), 0);
    try (RawConnection connection = cluster.openConnection(1, cluster.createUserCredentials("admin"))) {
      for (Message request : List.of(new ProxyRequest.AnnounceProxy(claimed, 1_000),
          new ProxyRequest.AuthenticateReader("token"),
          new ProxyRequest.AuthorizeReader(Identity.ofUser("admin"), LOG))) {
        assertThat(connection.sendRequest(request)).isInstanceOfSatisfying(Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.ACCESS_DENIED));
      }
    }
  }

  @Test
  void letsProxyChangeNothingAndNotReadMetadataLog() throws IOException {
    TidemarkClient client = cluster.connectClient(
        SecureCluster.loadCredentials(CertificateFiles.getFiles(cluster.tlsDirectory, Identity.ofProxy("edge")), ""));

    assertFailure(ErrorCode.ACCESS_DENIED, () -> client.openSession(LOG));
    assertFailure(ErrorCode.ACCESS_DENIED, () -> client.getAdmin().createLog("other"));
    assertFailure(ErrorCode.ACCESS_DENIED, () -> client.openReader("tidemark.metadata", ReadOptions.fromFloor()));
  }

  @Test
  void refusesToStartWithCertificateOfNode() {
    assertThatThrownBy(() -> startProxy(CertificateFiles.getFiles(cluster.tlsDirectory, Identity.ofNode(1))))
        .hasMessageContaining("not for a read proxy");
  }

  private static ProxyProcess startProxy(TlsFiles files) throws IOException {
    return ProxyProcess.start(ProxyConfig.parse(Map.of("cluster-id", SecureCluster.CLUSTER_ID, "bootstrap",
        cluster.getConfig(1).listenAddress().toString(), "address", proxyAddress, "rack", "rack-1", "tail-cache-bytes",
        "1MiB", "cache-directory", cacheDirectory.toString(), "tls-ca-file", files.caFile().toString(),
        "tls-certificate-file",
        files.certificateFile().orElseThrow().toString(), "tls-key-file", files.keyFile().orElseThrow().toString())));
  }

  private static ProxyInfo.Usage getUsage() {
    return cluster.admin.getClusterAdmin().listProxyStates().getFirst().usage();
  }

  /** Returns a reader that has received the log's record. */
  private static LogReader followThroughProxy(TidemarkClient client) {
    LogReader reader = client.openReader(LOG, ReadOptions.fromFloor().follow(true).proxy(proxyAddress));
    assertThat(reader.poll(SecureCluster.TIMEOUT).size()).isOne();
    return reader;
  }

  private static void assertFailure(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call).isInstanceOfSatisfying(TidemarkException.class,
        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
