package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.http.routing.MediaTypes;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Right;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.process.ProxyProcess;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.transport.tls.PemFile;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** A node with TLS. The user "only-R" has just the right R on every log, and "except-R" has all the others. */
@Tag("long")
class RightsTest {
  private static final Map<String, String> TOKENS = new HashMap<>();

  @TempDir
  private static Path directory;
  private static TestNode node;
  private static TidemarkClient nativeAdmin;
  private static ApiClient anonymous;
  private static ApiClient admin;

  @BeforeAll
  static void startNode() throws IOException, GeneralSecurityException {
    var authority = CertificateAuthority.create(directory.resolve("tls"), "test");
    TlsFiles files = authority.issueNodeCertificate(1, List.of("127.0.0.1"), Duration.ofDays(1));
    node = new TestNode(directory, Map.of("tls-ca-file", files.caFile().toString(), "tls-certificate-file",
        files.certificateFile().orElseThrow().toString(), "tls-key-file", files.keyFile().orElseThrow().toString(),
        "admin-users", "admin"), true);
    TlsFiles adminFiles = authority.issueUserCertificate("admin", Duration.ofDays(1));
    admin = createApiClient(adminFiles);
    anonymous = createApiClient(new TlsFiles(files.caFile(), Optional.empty(), Optional.empty()));
    nativeAdmin = TidemarkClient.connect(node.getConfig().listenAddress().toString(),
        ClientOptions.builder().tls(TlsContext.loadForClient(adminFiles)).build());
    for (Right right : Right.values()) {
      for (Right granted : Right.values()) {
        nativeAdmin.getAccess().addGrant(new Grant((granted == right ? "only-" : "except-") + right.getKey(), granted,
            Grant.WILDCARD, granted == Right.CHECKPOINT ? "own*" : ""));
      }
    }
  }

  @AfterAll
  static void stopNode() {
    nativeAdmin.close();
    node.close();
  }

  @ParameterizedTest
  @EnumSource
  void deniesEachOperationWithAllOtherRightsAndAllowsItWithItsOwn(Right right) {
    String log = "logs/" + right.getKey();
    admin.createLog(right.getKey());
    JsonNode snapshot = admin
        .send("POST", log + "/snapshots?position_token=" + admin.getPositionToken(right.getKey(), "") + "&offset=0",
            MediaTypes.BYTES, new byte[1])
        .getJson();
    admin.send("POST", log + "/consumers", "{'name':'own-1','from':0}").assertSuccess();
    List<Function<ApiClient, ApiClient.Reply>> operations = switch (right) {
      case APPEND -> List.of(api -> api.send("POST", log + "/records", "{}"),
          api -> api.send("POST", log + "/records?session=s&first_number=0", "[]"));
      case READ -> List.of(api -> api.get(log + "/records"), api -> api.get(log + "/records?local"),
          api -> api.get(log + "/snapshots/" + snapshot.get("snapshot_id") + "/content"));
      case CHECKPOINT -> List.of(api -> api.send("POST", log + "/consumers", "{'name':'own-2','from':0}"),
          api -> api.sendWithToken("POST", log + "/consumers/own-1/checkpoint", "{'offset':0}"),
          api -> api.send("POST", log + "/consumers/own-1/rewind", "{'offset':0}"));
      case SNAPSHOT -> List.of(
          api -> api.send("POST",
              log + "/snapshots?position_token=" + admin.getPositionToken(right.getKey(), "") + "&offset=0",
              MediaTypes.BYTES, new byte[1]),
          api -> api.sendWithToken("POST", log + "/external-snapshots", "{'offset':0,'uri':'file:/s'}"));
      case ADMIN -> List.of(api -> api.send("POST", "logs", "{'log':'created','settings':{'max-bytes':'2MiB'}}"),
          api -> api.sendWithToken("PATCH", log + "/settings", "{'settings':{'retain-bytes':'1MiB'}}"),
          api -> api.send("POST", log + "/transfer-leadership", "{'node':1}"),
          api -> api.trimLog(log),
          api -> api.sendWithToken("POST", log + "/consumers/own-1/evict", "{'reason':'test'}"),
          api -> api.sendWithToken("DELETE", log, ""));
    };

    for (var operation : operations) {
      operation.apply(signIn("except-" + right.getKey())).assertFailure(403, "ACCESS_DENIED");
      operation.apply(signIn("only-" + right.getKey())).assertSuccess();
    }
  }

  @Test
  void requiresAnIdentityOnEveryRouteButThePublicOnes() {
    assertThat(node.getListener().listApiRoutes()).filteredOn(Route::isPublic).extracting(Route::path)
        .containsExactlyInAnyOrder("/ready", "/api/v1/openapi.json");
    node.getListener().listApiRoutes().stream().filter(route -> !route.isPublic()).forEach(route -> anonymous
        .send(route.method(), route.path().replaceAll("\\{\\w+}", "1"), "").assertFailure(401, "UNAUTHENTICATED"));
    anonymous.withToken("tmk_unknown").get("logs").assertFailure(401, "UNAUTHENTICATED");
    anonymous.get("/").assertSuccess();
  }

  @Test
  void hidesALogAndTheMetricsFromAUserWithRightsOnAnotherLog() {
    admin.createLog("private");
    admin.createLog("shared");
    nativeAdmin.getAccess().addGrant(new Grant("guest", Right.READ, "shared"));
    ApiClient guest = signIn("guest");

    assertThat(guest.get("logs").getJson().findValuesAsString("name")).containsExactly("shared");
    assertThat(guest.get("retention").text()).contains("shared").doesNotContain("private");
    assertThat(guest.get("status").text()).contains("shared").doesNotContain("private");
    for (String suffix : List.of("", "/history", "/settings", "/consumers", "/snapshots", "/retention", "/decisions")) {
      guest.get("logs/private" + suffix).assertFailure(403, "ACCESS_DENIED");
      guest.get("logs/shared" + suffix).assertSuccess();
    }
    guest.get("/metrics").assertFailure(403, "ACCESS_DENIED");
    signIn("only-read").get("/metrics").assertSuccess();
  }

  @Test
  void limitsTheCheckpointRightToItsConsumersAndRecordsTheCallerAsActor() {
    admin.createLog("audited");
    admin.send("POST", "logs/audited/consumers", "{'name':'other','from':0}").assertSuccess();

    signIn("only-checkpoint").sendWithToken("DELETE", "logs/audited/consumers/other", "").assertFailure(403,
        "ACCESS_DENIED");
    signIn("only-admin").sendWithToken("POST", "logs/audited/consumers/other/evict", "{'reason':'test'}")
        .assertSuccess();
    admin.sendWithToken("DELETE", "logs/audited/consumers/other", "").assertSuccess();

    assertThat(admin.get("logs/audited/decisions").getLines())
        .extracting(decision -> decision.get("actor").asString().split(" ")[0]).containsExactly("only-admin", "admin");
  }

  @Test
  void readsThroughProxyOnlyWithCallersOwnRight() throws IOException {
    admin.createLog("proxied");
    admin.send("POST", "logs/proxied/records", "{}").assertSuccess();
    TlsFiles files = CertificateAuthority.open(directory.resolve("tls")).issueProxyCertificate("edge",
        List.of("127.0.0.1"), Duration.ofDays(1));
    ProxyConfig config = node.createProxyConfig(Map.of("tls-key-file", files.keyFile().orElseThrow().toString(),
        "tls-certificate-file", files.certificateFile().orElseThrow().toString(), "tls-ca-file",
        files.caFile().toString()));
    try (ProxyProcess proxy = node.startProxy(config); var _ = ProxyHttpListener.start(config, proxy).orElseThrow()) {
      var api = new ApiClient(anonymous.http(), "https://" + config.httpAddress().orElseThrow(), "");

      api.get("logs/proxied/records").assertFailure(401, "UNAUTHENTICATED");
      api.withToken(signIn("except-read").token()).get("logs/proxied/records").assertFailure(403, "ACCESS_DENIED");
      assertThat(api.withToken(signIn("only-read").token()).get("logs/proxied/records").getLines()).hasSize(1);
    }
  }

  @Test
  void refusesARevokedTokenOnItsOpenConnection() {
    ApiClient leaver = signIn("leaver");
    assertThat(leaver.get("cluster").getJson().get("identity").asString()).startsWith("leaver");

    nativeAdmin.getAccess().revokeToken(Tokens.getTokenId(Tokens.computeHash(leaver.token())));

    leaver.get("cluster").assertFailure(401, "UNAUTHENTICATED");
  }

  @Test
  void sendsNoCloseNotifyAlertAfterAnHttp10StreamThatFails() throws IOException {
    admin.createLog("streamed");
    try (Socket socket = admin.http().sslContext().getSocketFactory().createSocket(node.getHttpAddress().host(),
        node.getHttpAddress().port())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write("GET /api/v1/logs/streamed/records?follow HTTP/1.0\r\nHost: localhost\r\n\r\n"
          .getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.0 200");
      admin.sendWithToken("DELETE", "logs/streamed", "").assertSuccess();

      assertThatThrownBy(socket.getInputStream()::readAllBytes).hasMessageContaining("reset");
    }
  }

  @Test
  void onlyAnAdminChangesAQuotaAndItLimitsAppendsOverHttp() {
    admin.createLog("limited");
    nativeAdmin.getAccess().addGrant(new Grant("batch", Right.APPEND, "limited"));
    ApiClient user = signIn("batch");
    admin.send("PATCH", "quotas/batch", "{'connections':0}").assertFailure(400, "INVALID_ARGUMENT");
    admin.send("PATCH", "quotas/batch", "{'append_bytes_per_second':'10kB'}").assertSuccess();
    admin.send("PATCH", "quotas/batch", "{'connections':4}").assertSuccess();
    user.send("DELETE", "quotas/batch", "").assertFailure(403, "ACCESS_DENIED");
    assertThat(user.get("quotas").text()).isEqualToIgnoringWhitespace(
        "[{'user':'batch','append_bytes_per_second':10000,'read_bytes_per_second':null,'connections':4}]"
            .replace('\'', '"'));
    assertThat(signIn("only-read").get("quotas").getJson()).isEmpty();

    long startNanos = System.nanoTime();
    user.send("POST", "logs/limited/records", "{'value':'" + "x".repeat(20_000) + "'}").assertSuccess();
    user.send("POST", "logs/limited/records", "{'value':'x'}").assertSuccess();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));
    assertThat(admin.get("/metrics").text())
        .containsPattern("tidemark_user_append_bytes_total\\{user=.batch.} 20\\d{3}\\.");
    admin.send("DELETE", "quotas/batch", "").assertSuccess();
    admin.send("DELETE", "quotas/batch", "").assertFailure(400, "INVALID_ARGUMENT");
  }

  private static ApiClient signIn(String user) {
    return anonymous.withToken(
        TOKENS.computeIfAbsent(user, _ -> nativeAdmin.getAccess().createToken(user, Optional.empty()).token()));
  }

  private static ApiClient createApiClient(TlsFiles files) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", PemFile.read(files.caFile()).parseCertificates().getFirst());
    if (files.certificateFile().isPresent()) {
      X509Certificate certificate = PemFile.read(files.certificateFile().get()).parseCertificates().getFirst();
      store.setKeyEntry("user", PemFile.read(files.keyFile().orElseThrow()).parseKey(certificate), new char[0],
          new X509Certificate[]{certificate});
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, new char[0]);
    TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return new ApiClient(HttpClient.newBuilder().sslContext(context).build(), "https://" + node.getHttpAddress(), "");
  }
}
