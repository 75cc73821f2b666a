package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.tls.PemFile;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthenticationTest {
  private static final int MAX_CONNECTIONS = 6;

  private static SecureCluster cluster;
  private static Address address;
  private static Path caFile;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    cluster = new SecureCluster(directory, 1,
        Map.of("max-connections", "" + MAX_CONNECTIONS, "authentication-timeout", "2s"));
    address = cluster.getConfig(1).listenAddress();
    caFile = cluster.tlsDirectory.resolve("ca.pem");
  }

  @AfterAll
  static void stopNode() {
    cluster.close();
  }

  @Test
  void refusesClientWithoutTlsOrIdentity() throws IOException {
    assertRefused(Credentials.NONE, "the node requires TLS");
    assertRefused(cluster.createTokenCredentials(""), "neither a token nor a certificate");
  }

  @Test
  void neverSendsTokenInPlaintext() {
    assertThatThrownBy(
        () -> TidemarkClient.connect(address.toString(), ClientOptions.builder().token("secret").build()))
        .hasMessageContaining("never sent without TLS");
  }

  @Test
  void refusesCertificatesOfAnotherAuthorityInBothDirections(@TempDir Path directory) throws IOException {
    TlsFiles foreign = CertificateAuthority.create(directory, SecureCluster.CLUSTER_ID).issueUserCertificate("admin",
        SecureCluster.VALIDITY);
    assertRefused(SecureCluster.loadCredentials(foreign, ""), "not signed by an authority in the CA file");
    assertRefused(SecureCluster.loadCredentials(new TlsFiles(caFile, foreign.certificateFile(), foreign.keyFile()), ""),
        "certificate");
  }

  @Test
  void refusesNodeWhoseCertificateLacksTheDialedHost() throws IOException {
    ClientOptions options = ClientOptions.builder().tls(cluster.createUserCredentials("admin").tls().orElseThrow())
        .build();
    try (TidemarkClient client = TidemarkClient.connect("localhost:" + address.port(), options)) {
      assertThatThrownBy(client.getAdmin()::describeCluster).hasMessageContaining("TLS failed")
          .hasMessageContaining("matching localhost");
    }
  }

  @Test
  void refusesNodeOfAnotherClusterWithTrustedAuthority(@TempDir Path directory) throws Exception {
    TlsFiles foreign = CertificateAuthority.create(directory, "other").issueNodeCertificate(2, List.of("127.0.0.1"),
        SecureCluster.VALIDITY);
    Files.writeString(caFile, Files.readString(caFile) + Files.readString(foreign.caFile()));
    Credentials credentials = SecureCluster
        .loadCredentials(new TlsFiles(caFile, foreign.certificateFile(), foreign.keyFile()), "");
    SecureCluster.waitUntil("the node trusts the second authority",
        () -> findRefusal(credentials).orElseThrow().message().contains("is for cluster 'other'"));
  }

  @Test
  void refusesClaimsOfAnotherIdentity() throws IOException {
    assertRefused(claimIdentity(cluster.createUserCredentials("admin"), Identity.ofUser("alice")), "may not act");
    Credentials node = SecureCluster
        .loadCredentials(cluster.authority.issueNodeCertificate(2, List.of(), SecureCluster.VALIDITY), "");
    assertRefused(claimIdentity(node, Identity.ofNode(3)), "may not act");
    assertRefused(claimIdentity(node, Identity.UNRESTRICTED), "may not act");
    try (RawConnection connection = cluster.openConnection(1, node)) {
      assertThat(connection.sendRequest(new PeerMessage.Hello(SecureCluster.CLUSTER_ID, 3, 1, 0))).isEqualTo(
          Failure.of(ErrorCode.UNAUTHENTICATED, "the connection is authenticated as node:2, not as node 3"));
    }
  }

  @Test
  void refusesToStartWithCertificateOfAnotherNode(@TempDir Path directory) throws IOException {
    TlsFiles files = cluster.authority.issueNodeCertificate(2, List.of("127.0.0.1"), SecureCluster.VALIDITY);
    NodeConfig config = NodeConfig.parse(Map.of("cluster-id", SecureCluster.CLUSTER_ID, "node-id", "1", "nodes",
        "1@a@" + address, "data-directory", directory.toString(), "tls-ca-file", caFile.toString(),
        "tls-certificate-file", files.certificateFile().orElseThrow().toString(), "tls-key-file",
        files.keyFile().orElseThrow().toString()));
    assertThatThrownBy(() -> NodeTls.loadCredentials(config)).hasMessageContaining("is for node:2, but this is node 1");
  }

  @Test
  void reloadsRenewedCertificateAndKeepsConnections() throws Exception {
    try (RawConnection established = cluster.openConnection(1, cluster.createUserCredentials("admin"))) {
      assertThat(RawConnection.awaitResult(established.handshake)).isEmpty();
      Certificate previous = fetchServerCertificate();
      TlsFiles files = cluster.authority.issueNodeCertificate(1, List.of("127.0.0.1"), SecureCluster.VALIDITY);
      Certificate renewed = PemFile.read(files.certificateFile().orElseThrow()).parseCertificates().getFirst();
      assertThat(renewed).isNotEqualTo(previous);
      SecureCluster.waitUntil("the node presents the new certificate", () -> fetchServerCertificate().equals(renewed));
      assertThat(established.sendRequest(new NodeRequest.Ping())).isEqualTo(Response.DONE);
    }
  }

  @Test
  void refusesKeyOfAnotherCertificate() throws IOException {
    TlsFiles first = cluster.authority.issueUserCertificate("first", SecureCluster.VALIDITY);
    TlsFiles second = cluster.authority.issueUserCertificate("second", SecureCluster.VALIDITY);
    assertThatThrownBy(() -> TlsContext.loadForClient(new TlsFiles(caFile, first.certificateFile(), second.keyFile())))
        .hasMessageContaining("user-second.key is not the key of the certificate");
  }

  @Test
  void selectsHighestCommonVersionOrNamesBothRanges() throws Exception {
    String token = cluster.admin.getAccess().createToken("user", Optional.empty()).token();
    assertThat(exchangeFrame(new Handshake.Offer(1, 99, token, Optional.empty()), 0))
        .isInstanceOfSatisfying(Handshake.Accepted.class, accepted -> {
          assertThat(accepted.version()).isEqualTo(Handshake.MAX_VERSION);
          assertThat(accepted.clusterId()).isEqualTo(SecureCluster.CLUSTER_ID);
        });
    assertThat(exchangeFrame(new Handshake.Offer(98, 99, token, Optional.empty()), 0))
        .isInstanceOfSatisfying(Failure.class, failure -> {
          assertThat(failure.code()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
          assertThat(failure.message()).contains("1 to " + Handshake.MAX_VERSION, "98 to 99");
        });
  }

  @Test
  void refusesLargeFrameBeforeAuthenticationFromItsHeader() throws Exception {
    assertThat(exchangeFrame(new NodeRequest.Ping(), HandshakeListener.MAX_UNAUTHENTICATED_FRAME_BYTES))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.message()).contains("outside [0, 4096]"));
  }

  @Test
  void closesConnectionThatNeverAuthenticates() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      // Below the 10 s after which Netty abandons a TLS handshake by itself.
      socket.setSoTimeout(9_000);
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(32);
    }
  }

  @Test
  void refusesClientsButNotNodesBeyondMaxConnections() throws Exception {
    Credentials user = cluster.createUserCredentials("user");
    List<RawConnection> connections = Stream.generate(() -> cluster.openConnection(1, user))
        .limit(MAX_CONNECTIONS + 1).toList();
    assertThat(connections.stream().flatMap(connection -> RawConnection.awaitResult(connection.handshake).stream())
        .map(Failure::code).toList()).containsOnly(ErrorCode.LIMIT_EXCEEDED);
    assertThat(findRefusal(NodeTls.loadCredentials(cluster.getConfig(1)))).isEmpty();
    connections.forEach(RawConnection::close);
    ConnectionLimiter limiter = cluster.getNode(1).getSecurity().getConnectionLimiter();
    SecureCluster.waitUntil("the slots are released", () -> limiter.getClientCount() <= 1);
  }

  private static Credentials claimIdentity(Credentials credentials, Identity identity) {
    return new Credentials(credentials.tls(), "", Optional.of(identity));
  }

  private static Optional<Failure> findRefusal(Credentials credentials) {
    try (RawConnection connection = cluster.openConnection(1, credentials)) {
      return RawConnection.awaitResult(connection.handshake);
    }
  }

  /** A client that retried until its timeout would fail with another code. */
  private static void assertRefused(Credentials credentials, String expectedText) {
    assertThatThrownBy(cluster.connectClient(credentials).getAdmin()::describeCluster)
        .hasMessageContaining(expectedText).isInstanceOfSatisfying(TidemarkException.class,
            exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
  }

  /** Sends a frame without its declared payload over the JDK's own TLS, and returns the answer. */
  private static Message exchangeFrame(Message message, int declaredPayloadBytes) throws Exception {
    try (SSLSocket socket = openJdkSocket()) {
      ByteBuf frame = Unpooled.buffer();
      FrameCodec.writeFrameStart(frame, 0, message, declaredPayloadBytes);
      socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
      ByteBuf response = Unpooled.buffer().writeBytes(socket.getInputStream().readNBytes(Integer.BYTES));
      response.writeBytes(socket.getInputStream().readNBytes(response.getInt(0) - Integer.BYTES));
      return FrameCodec.readFrame(response, 0).message();
    }
  }

  private static Certificate fetchServerCertificate() throws Exception {
    try (SSLSocket socket = openJdkSocket()) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private static SSLSocket openJdkSocket() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("ca", PemFile.read(caFile).parseCertificates().getFirst());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(address.host(), address.port());
    socket.setSoTimeout((int) SecureCluster.TIMEOUT.toMillis());
    return socket;
  }
}
