package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessList;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.MoveInfo;
import io.tidemark.protocol.model.MoveReason;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.Right;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.server.runtime.Responder;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's checks while its copy of the rights lags the metadata log, which the test plays. */
class StaleRightsTest implements MetadataPort, Connection {
  private static final Grant GRANT = new Grant("deploy", Right.ADMIN, "*");
  private static final String TOKEN_HASH = Tokens.computeHash("token");
  private static final Identity HOLDER = new Identity(Identity.Kind.USER, "deploy", Tokens.getTokenId(TOKEN_HASH));
  private static final AccessChange REVOCATION = new AccessChange.RemoveToken(HOLDER.tokenId());
  private static final Message TRIM = new LogRequest.Control(7, 1, "", new PolicyCommand.Trim(1));

  private final List<AccessRecord> committedRecords = new ArrayList<>();
  private final List<String> declarerNames = new ArrayList<>(List.of("blue"));
  private final List<SnapshotInfo> snapshots = new ArrayList<>();
  private final List<Long> unrestrictedIds = new ArrayList<>();
  private @TempDir Path directory;
  private NodeConfig config;
  private Network network;
  private AccessStore store;
  private NodeSecurity security;
  private Runnable beforeAppend = () -> {};
  private int appliedCount;
  private int catalogFormat = FormatVersion.V3;
  private boolean hasMajority = true;
  private CompletableFuture<Message> outcome = new CompletableFuture<>();

  @BeforeEach
  void startNode() throws IOException {
    TlsFiles files = CertificateAuthority.create(directory.resolve("tls"), "test")
        .issueNodeCertificate(1, List.of("127.0.0.1"), Duration.ofDays(1));
    config = NodeConfig.parse(Map.of("cluster-id", "test", "node-id", "1", "nodes", "1@a@127.0.0.1:1", "data-directory",
        directory.toString(), "tls-ca-file", files.caFile().toString(), "tls-certificate-file",
        files.certificateFile().orElseThrow().toString(), "tls-key-file", files.keyFile().orElseThrow().toString(),
        "admin-users", "operator"));
    network = NettyNetwork.create("stale-rights", 1).withCredentials(NodeTls.loadCredentials(config));
    restartNode();
    commitChange(new AccessChange.AddGrant(GRANT));
    commitChange(new AccessChange.AddToken("deploy", TOKEN_HASH, 0));
    readCommittedRecords(BARRIER_TIMEOUT);
    catalogFormat = FormatVersion.CURRENT;
  }

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  static List<Message> listChanges() {
    return List.of(TRIM, new LogRequest.Control(7, 1, "", new PolicyCommand.UpdateSettings(Map.of())),
        new LogRequest.Control(7, 1, "", new ConsumerCommand.EvictConsumer("reader", "why")),
        new ReplicaRequest.TrustDisk(7, "", "why"), new NodeRequest.DeleteLog(7, "", 1, 0),
        new NodeRequest.SetNodeState(1, NodeState.DRAINED, ""),
        new AccessRequest.ChangeAccess(99, new AccessChange.AddToken("admin", "0".repeat(64), 0)));
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void refusesChangeOfTokenWhoseRevocationTheNodeHasNotRead(Message request) {
    commitChange(REVOCATION);

    assertFailure(sendRequest(HOLDER, request), ErrorCode.UNAUTHENTICATED);
    assertThat(committedRecords).hasSize(3);
  }

  @Test
  void appliesNoChangeThatCommitsAfterRevocationOfItsSender() {
    beforeAppend = () -> commitChange(REVOCATION);
    String hash = "0".repeat(64);

    assertFailure(
        sendRequest(HOLDER, new AccessRequest.ChangeAccess(99, new AccessChange.AddToken("admin", hash, 0), 1)),
        ErrorCode.UNAUTHENTICATED);
    assertThat(store.getPolicy().findToken(Tokens.getTokenId(hash))).isEmpty();
  }

  @Test
  void refusesAppendOfTokenThatWasRevokedWhileTheNodeWasStopped() throws IOException {
    commitChange(new AccessChange.AddGrant(new Grant("deploy", Right.APPEND, "*")));
    readCommittedRecords(BARRIER_TIMEOUT);
    commitChange(REVOCATION);
    restartNode();

    assertFailure(sendRequest(HOLDER, new LogRequest.Produce(7)), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void appliesRevocationAtOffsetThatTheStoredRightsHadPassedBeforeRestore() throws IOException {
    IntStream.range(0, 3)
        .forEach(index -> commitChange(new AccessChange.AddGrant(new Grant("u" + index, Right.READ, "*"))));
    readCommittedRecords(BARRIER_TIMEOUT);
    committedRecords.subList(2, 5).clear();
    commitChange(REVOCATION);
    restartNode();
    readCommittedRecords(BARRIER_TIMEOUT);

    assertFailure(sendRequest(HOLDER, TRIM), ErrorCode.UNAUTHENTICATED);
    assertFailure(sendRequest(Identity.ofUser("u0"), new ReplicaRequest.DescribeReplica(7)), ErrorCode.ACCESS_DENIED);
  }

  @Test
  void suspendsRightsIfTheLogHasLostARevocationThatTheNodeHadRead() throws IOException {
    commitChange(REVOCATION);
    readCommittedRecords(BARRIER_TIMEOUT);
    committedRecords.removeLast();

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      restartNode();
      readCommittedRecords(BARRIER_TIMEOUT);
      assertFailure(sendRequest(HOLDER, TRIM), ErrorCode.ACCESS_DENIED);
    }
    commitChange(new AccessChange.SuspendRights(store.findUnrecordedRestore().orElseThrow()));
    assertFailure(sendRequest(HOLDER, TRIM), ErrorCode.ACCESS_DENIED);
    assertThat(sendRequest(Identity.ofUser("operator"),
        new AccessRequest.ChangeAccess(99, new AccessChange.ConfirmRights(), 1))).isEqualTo(Response.DONE);
    assertThat(sendRequest(HOLDER, TRIM)).isInstanceOf(LogRequest.Control.class);
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void refusesChangeOfRevocableAdminWithoutMajority(Message request) {
    hasMajority = false;

    assertFailure(sendRequest(HOLDER, request),
        request instanceof AccessRequest ? ErrorCode.NO_QUORUM : ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void unregistersConsumerWithoutMajorityOnlyByCheckpointGrant() {
    commitPublisherGrants("red");
    readCommittedRecords(BARRIER_TIMEOUT);
    hasMajority = false;
    Message request = new LogRequest.Control(7, 1, "", new ConsumerCommand.UnregisterConsumer("red"));

    assertThat(sendRequest(Identity.ofUser("red"), request)).isInstanceOf(LogRequest.Control.class);
    assertFailure(sendRequest(Identity.ofUser("deploy"), request), ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void allowsChangeOfAdminUserWithoutMajority() {
    hasMajority = false;

    assertThat(sendRequest(Identity.ofUser("operator"), TRIM)).isInstanceOf(LogRequest.Control.class);
  }

  @Test
  void marksDenialAsUnconfirmedOnlyWithoutMajority() {
    assertThat(((Failure) sendRequest(Identity.ofUser("new"), TRIM)).isUnconfirmed()).isFalse();
    hasMajority = false;
    assertThat(((Failure) sendRequest(Identity.ofUser("new"), TRIM)).isUnconfirmed()).isTrue();
  }

  @Test
  void allowsPublicationAfterGrantThatTheNodeHasNotRead() {
    commitPublisherGrants("red");
    readCommittedRecords(BARRIER_TIMEOUT);
    Message publication = new LogRequest.Control(7, 1, "", new SnapshotCommand.BeginSnapshot(0, "ledger", 1));
    assertFailure(sendRequest(Identity.ofUser("red"), publication), ErrorCode.ACCESS_DENIED);

    commitChange(new AccessChange.AddGrant(new Grant("red", Right.CHECKPOINT, "orders", "blue")));

    assertThat(sendRequest(Identity.ofUser("red"), publication)).isInstanceOf(LogRequest.Control.class);
  }

  @Test
  void refusesKindOfPublisherWhoseGrantsTheNodeHasNotRead() {
    commitPublisherGrants("red");
    readCommittedRecords(BARRIER_TIMEOUT);
    commitPublisherGrants("blue");

    assertFailure(declareKind("ledger"), ErrorCode.ACCESS_DENIED);
  }

  @Test
  void checksKindByTheStoredRightsWithoutMajority() {
    commitPublisherGrants("red");
    commitPublisherGrants("blue");
    readCommittedRecords(BARRIER_TIMEOUT);
    hasMajority = false;

    assertThat(declareKind("unused")).isInstanceOf(LogRequest.Control.class);
    assertThat(((Failure) declareKind("ledger")).isUnconfirmed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesKindThatAdminPublishedBeforeFormat4IfItIsRevokedAfterwards(boolean hasOwnConsumer) {
    catalogFormat = FormatVersion.V3;
    Grant adminGrant = new Grant("former", Right.ADMIN, "orders");
    commitChange(new AccessChange.AddGrant(adminGrant));
    commitChange(new AccessChange.AddGrant(new Grant("former", Right.SNAPSHOT, "orders")));
    if (hasOwnConsumer) {
      commitPublisherGrants("blue");
      commitChange(new AccessChange.AddGrant(new Grant("former", Right.CHECKPOINT, "orders", "audit")));
      declarerNames.add("audit");
      addSnapshot("blue", false);
    }
    readCommittedRecords(BARRIER_TIMEOUT);
    addSnapshot("former", false);
    catalogFormat = FormatVersion.V4;

    commitChange(new AccessChange.RemoveGrant(adminGrant));
    readCommittedRecords(BARRIER_TIMEOUT);

    Message publication = new LogRequest.Control(7, 1, "", new SnapshotCommand.BeginSnapshot(0, "ledger", 1));
    assertFailure(sendRequest(Identity.ofUser("former"), publication), ErrorCode.ACCESS_DENIED);
  }

  /** A known issue: nothing records that the publisher was an admin, if it lost that right before format 4. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expectedToFailRefusesKindThatFormerAdminPublishedBeforeFormat4(boolean hasOwnConsumer) {
    commitChange(new AccessChange.AddGrant(new Grant("former", Right.SNAPSHOT, "orders")));
    if (hasOwnConsumer) {
      commitPublisherGrants("blue");
      commitChange(new AccessChange.AddGrant(new Grant("former", Right.CHECKPOINT, "orders", "audit")));
      declarerNames.add("audit");
    }
    readCommittedRecords(BARRIER_TIMEOUT);
    Message publication = new LogRequest.Control(7, 1, "", new SnapshotCommand.BeginSnapshot(0, "ledger", 1));
    if (hasOwnConsumer) {
      addSnapshot("blue", false);
    }
    addSnapshot("former", true);
    assertFailure(sendRequest(Identity.ofUser("former"), publication), ErrorCode.ACCESS_DENIED);
    snapshots.removeLast();
    unrestrictedIds.removeLast();
    addSnapshot("former", false);

    Message response = sendRequest(Identity.ofUser("former"), publication);

    assertThatThrownBy(() -> assertThat(response).isInstanceOf(Failure.class)).isInstanceOf(AssertionError.class);
  }

  @Test
  void listsOnlyRevocationsOnManagedLogs() {
    commitChange(new AccessChange.AddGrant(new Grant("owner", Right.ADMIN, "orders")));
    commitChange(new AccessChange.RemoveGrant(new Grant("former", Right.READ, "o*")));
    commitChange(new AccessChange.RemoveGrant(new Grant("former", Right.APPEND, "payments")));
    commitChange(REVOCATION);

    var list = (AccessList) sendRequest(Identity.ofUser("owner"), new AccessRequest.ListAccess());

    assertThat(list.revocations().orElseThrow().grants()).extracting(revoked -> revoked.grant())
        .containsExactly(new Grant("former", Right.READ, "orders"));
    assertThat(list.revocations().orElseThrow().tokenIds()).isEmpty();
  }

  @Test
  void listsOnlyMovesOfVisibleLogs() {
    commitChange(new AccessChange.AddGrant(new Grant("viewer", Right.READ, "orders")));
    readCommittedRecords(BARRIER_TIMEOUT);

    assertThat(sendRequest(Identity.ofUser("viewer"), new NodeRequest.ListMoves())).isInstanceOfSatisfying(
        Response.MoveList.class, list -> {
          assertThat(list.moves()).extracting(MoveInfo::logName).containsExactly("orders");
          assertThat(list.pendingCount()).isOne();
        });
  }

  /** A known issue: the limit is checked before a record is appended, and not when it is applied. */
  @Test
  void expectedToFailKeepsTheLimitOfGrantsThatAreAddedConcurrently() throws IOException {
    AccessStore.deleteStoredCopy(new RealFileSystem(false), directory);
    restartNode();
    for (int index = committedRecords.size(); index < 99_999; index++) {
      commitChange(new AccessChange.AddGrant(new Grant("user-" + index, Right.READ, "orders")));
    }
    readCommittedRecords(BARRIER_TIMEOUT);
    beforeAppend = () -> commitChange(new AccessChange.AddGrant(new Grant("first", Right.READ, "orders")));
    var second = new AccessChange.AddGrant(new Grant("second", Right.READ, "orders"));
    sendRequest(Identity.ofUser("operator"), new AccessRequest.ChangeAccess(99, second, 100_000));
    assertThat(store.getPolicy().getEntryCount()).isEqualTo(100_001);
  }

  @Test
  void refusesCertificateThatNamesNoCluster() throws Exception {
    X509Certificate withoutUri;
    try (InputStream input = Files.newInputStream(directory.resolve("tls/ca.pem"))) {
      withoutUri = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }

    assertThatThrownBy(security.authenticate(Optional.of(withoutUri), "")::join)
        .hasMessageContaining("accept-common-names");
  }

  private void restartNode() throws IOException {
    store = new AccessStore(new StorageContext(new RealFileSystem(false), Runnable::run, Runnable::run, Runnable::run,
        network.getAllocator(), new SplittableRandom(1)), directory, _ -> {});
    security = new NodeSecurity(config, network, store, this,
        new NodeResources(ResourceLimits.UNLIMITED, network.getEventLoops().getFirst()),
        network.getEventLoops().getFirst()::getTimeMillis);
    appliedCount = 0;
  }

  private void commitPublisherGrants(String user) {
    commitChange(new AccessChange.AddGrant(new Grant(user, Right.CHECKPOINT, "orders", user)));
    commitChange(new AccessChange.AddGrant(new Grant(user, Right.SNAPSHOT, "orders")));
  }

  private void addSnapshot(String user, boolean isUnrestricted) {
    snapshots.add(new SnapshotInfo(snapshots.size() + 1, SnapshotInfo.Form.STORED, "ledger", 0, 1, "", "", 0, user));
    if (isUnrestricted) {
      unrestrictedIds.add(snapshots.getLast().snapshotId());
    }
  }

  private Message declareKind(String kind) {
    return sendRequest(Identity.ofUser("red"),
        new LogRequest.Control(7, 1, "", new ConsumerCommand.RegisterConsumer("red", 0, false, kind, "")));
  }

  private void commitChange(AccessChange change) {
    committedRecords.add(new AccessRecord(change.toString().hashCode(), "admin", 0, change, 0, Optional.empty()));
  }

  /** Returns the response, or the request if it has reached the node. */
  private Message sendRequest(Identity identity, Message request) {
    outcome = new CompletableFuture<>();
    ConnectionListener guard = security.guardRequests(identity, new ConnectionListener() {
      @Override
      public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
        outcome.complete(message);
      }

      @Override
      public void onClosed(Connection connection, String reason) {
        outcome.completeExceptionally(new AssertionError(reason));
      }
    });
    getEventLoop().execute(() -> guard.onMessage(this, 1, request, Unpooled.EMPTY_BUFFER));
    return RawConnection.awaitResult(outcome);
  }

  private static void assertFailure(Message response, ErrorCode expectedCode) {
    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }

  @Override
  public CompletableFuture<?> readCommittedRecords(Duration timeout) {
    if (!hasMajority) {
      return CompletableFuture.failedFuture(TidemarkException.of(ErrorCode.NO_QUORUM, "no majority"));
    }
    for (; appliedCount < committedRecords.size(); appliedCount++) {
      store.applyRecord(appliedCount, committedRecords.get(appliedCount), catalogFormat);
    }
    store.markCaughtUp();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<?> appendAccessRecord(AccessRecord record) {
    beforeAppend.run();
    committedRecords.add(record);
    return readCommittedRecords(BARRIER_TIMEOUT);
  }

  @Override
  public CompletableFuture<Optional<String>> findLogName(long logId) {
    return CompletableFuture.completedFuture(findReplicaName(logId));
  }

  @Override
  public Optional<String> findReplicaName(long logId) {
    return Optional.of("orders");
  }

  @Override
  public void submitRequest(NodeRequest request, Responder responder) {
    if (request instanceof NodeRequest.ListMoves) {
      responder.respond(new Response.MoveList(Stream.of("orders", "payments").map(name -> new MoveInfo(1, name,
          MoveReason.REPAIR, List.of(), List.of(), List.of(), 0, 0, 0, Optional.empty(), "")).toList(), 0, 0,
          Optional.empty(), ""));
    } else {
      outcome.complete(request);
    }
  }

  @Override
  public void explainMissingReplica(long logId, Responder responder) {
    throw new UnsupportedOperationException("every log has a replica");
  }

  @Override
  public int getClusterFormat() {
    return FormatVersion.CURRENT;
  }

  @Override
  public String getClusterUuid() {
    return "uuid";
  }

  @Override
  public Failure describeError(Throwable error) {
    return Failures.unwrapFailure(error);
  }

  @Override
  public EventLoop getEventLoop() {
    return network.getEventLoops().getFirst();
  }

  @Override
  public void send(long requestId, Message message, List<ByteBuf> payload) {
    outcome.complete(message);
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void setReading(boolean reading) {
    throw new UnsupportedOperationException("the test sends one request at a time");
  }

  @Override
  public void close() {
    outcome.completeExceptionally(new AssertionError("the connection was closed"));
  }

  @Override
  public CompletableFuture<Response> queryReplica(long logId, Query query) {
    List<ConsumerInfo> declarers = declarerNames.stream()
        .map(name -> new ConsumerInfo(name, ConsumerInfo.State.REGISTERED, 0, 1, false, "ledger", "", 0, 0, 0, 0))
        .toList();
    return CompletableFuture.completedFuture(query instanceof Query.ListConsumers
        ? new ConsumerResponse.ConsumerList(declarers)
        : new SnapshotResponse.SnapshotList(List.copyOf(snapshots), List.copyOf(unrestrictedIds)));
  }
}
