package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AccessAdmin;
import io.tidemark.client.AppendException;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.codec.MessageGenerator;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.AppendGroup;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.Right;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class AccessControlTest {
  private static final String LOG = "orders";
  private static final String SHA_256 = "0".repeat(64);
  private static final byte[] VALUE = {1};

  private static SecureCluster cluster;
  private static long logId;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SecureCluster(directory, 3, Map.of());
    logId = cluster.admin.getAdmin().createLog(LOG).logId();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void deniesEachRightToUserWithAllOthersUntilItIsGranted(Right right) throws Exception {
    String user = "lacks-" + right.getKey();
    Arrays.stream(Right.values()).filter(other -> other != right).forEach(other -> addGrant(user, other, LOG));
    addGrant(user, right, LOG + ".other");
    Credentials credentials = cluster.createUserCredentials(user);
    try (RawConnection connection = cluster.openConnection(1, credentials)) {
      for (Message request : listRequests(right)) {
        assertThat(connection.sendRequest(request)).as("%s", request).isInstanceOfSatisfying(Failure.class, failure -> {
          assertThat(failure.code()).isEqualTo(ErrorCode.ACCESS_DENIED);
          assertThat(failure.message()).contains(user, "'" + right.getKey() + "'");
        });
      }
    }
    TidemarkClient client = cluster.connectClient(credentials);
    assertFailure(ErrorCode.ACCESS_DENIED, () -> useRight(client, right));
    addGrant(user, right, LOG);
    useRight(client, right);
  }

  @Test
  void hidesLogsFromUserWithoutGrants() throws IOException {
    TidemarkAdmin unprivileged = cluster.connectUser("unprivileged").getAdmin();
    assertThat(unprivileged.listLogs()).isEmpty();
    assertFailure(ErrorCode.ACCESS_DENIED, () -> unprivileged.getLogStatus(LOG));
    assertFailure(ErrorCode.ACCESS_DENIED, () -> unprivileged.getLogStatus("does-not-exist"));
    addGrant("unprivileged", Right.APPEND, "ord*");
    assertThat(unprivileged.listLogs()).extracting(Response.LogLocation::name).containsExactly(LOG);
  }

  @Test
  void namesOnlyTheLeadersOfVisibleLogs() throws Exception {
    var request = new NodeRequest.ListLeaders(List.of(logId, logId, Long.MAX_VALUE));
    addGrant("leader-lister", Right.READ, LOG);
    cluster.admin.getAdmin().transferLeadership(LOG, 1);
    try (RawConnection stranger = cluster.openConnection(1, cluster.createUserCredentials("stranger"));
        RawConnection reader = cluster.openConnection(1, cluster.createUserCredentials("leader-lister"))) {
      // This makes node 1 apply the grant.
      reader.sendRequest(new NodeRequest.ResolveLog(LOG));

      assertThat(stranger.sendRequest(request)).isEqualTo(new StatusResponse.LeaderList(List.of()));
      assertThat(((StatusResponse.LeaderList) reader.sendRequest(request)).leaders())
          .extracting(StatusResponse.KnownLeader::logId).containsExactly(logId);
    }
  }

  @Test
  void limitsCheckpointRightToNamedConsumers() throws IOException {
    cluster.admin.getAccess().addGrant(new Grant("indexer", Right.CHECKPOINT, LOG, "search-*"));
    registerConsumer(cluster.admin, "ledger");
    TidemarkClient indexer = cluster.connectUser("indexer");
    registerConsumer(indexer, "search-1");
    assertFailure(ErrorCode.ACCESS_DENIED, () -> indexer.getAdmin().checkpointConsumer(LOG, "ledger", 0));
    assertFailure(ErrorCode.ACCESS_DENIED, () -> indexer.getAdmin().unregisterConsumer(LOG, "ledger"));
  }

  @Test
  void deniesTheSnapshotKindOfAnotherTeamsConsumer() throws IOException {
    String logName = cluster.admin.getAdmin().createLog("kinds").name();
    for (String team : List.of("payments", "search")) {
      // A node that allows the registration has applied the grant for checkpoints, and therefore the earlier one.
      addGrant(team, Right.SNAPSHOT, logName);
      cluster.admin.getAccess().addGrant(new Grant(team, Right.CHECKPOINT, logName, team + "-*"));
    }
    TidemarkClient payments = cluster.connectUser("payments");
    TidemarkClient search = cluster.connectUser("search");
    payments.getAdmin().registerConsumer(logName, new ConsumerRegistration("payments-1", 0, false, "state", ""));
    var sharedKind = new ConsumerRegistration("search-1", 0, false, "state", "");
    assertFailure(ErrorCode.ACCESS_DENIED, () -> search.getAdmin().registerConsumer(logName, sharedKind));
    payments.getSnapshots().publishSnapshot(logName, 0, "state", new byte[1]);
    cluster.admin.getAdmin().registerConsumer(logName, sharedKind);

    assertFailure(ErrorCode.ACCESS_DENIED,
        () -> search.getSnapshots().publishSnapshot(logName, 0, "state", new byte[2]));
    assertFailure(ErrorCode.ACCESS_DENIED,
        () -> search.getSnapshots().publishExternalSnapshot(logName, 0, "state", "file:/state", 0, ""));
    search.getSnapshots().publishSnapshot(logName, 0, "index", new byte[2]);
    cluster.admin.getSnapshots().publishSnapshot(logName, 0, "state", new byte[3]);
    payments.getSnapshots().publishSnapshot(logName, 0, "state", new byte[3]);
  }

  @Test
  void opensNoSnapshotKindByRevocation() throws IOException {
    String logName = cluster.admin.getAdmin().createLog("revoked-kinds").name();
    AccessAdmin access = cluster.admin.getAccess();
    Function<String, List<Grant>> listGrants = team -> List.of(new Grant(team, Right.SNAPSHOT, logName),
        new Grant(team, Right.CHECKPOINT, logName, team + "-*"));
    List.of("owner", "other").forEach(team -> listGrants.apply(team).forEach(access::addGrant));
    TidemarkClient owner = cluster.connectUser("owner");
    TidemarkClient other = cluster.connectUser("other");
    owner.getAdmin().registerConsumer(logName, new ConsumerRegistration("owner-1", 0, false, "state", ""));
    owner.getSnapshots().publishSnapshot(logName, 0, "state", new byte[1]);

    listGrants.apply("owner").forEach(access::removeGrant);
    assertFailure(ErrorCode.ACCESS_DENIED,
        () -> other.getAdmin().registerConsumer(logName, new ConsumerRegistration("other-1", 0, false, "state", "")));

    access.removeGrant(listGrants.apply("other").getLast());
    assertFailure(ErrorCode.ACCESS_DENIED,
        () -> other.getSnapshots().publishSnapshot(logName, 0, "state", new byte[2]));
    assertFailure(ErrorCode.ACCESS_DENIED,
        () -> other.getSnapshots().publishExternalSnapshot(logName, 0, "state", "file:/state", 0, ""));
  }

  @Test
  void leavesNoSnapshotKindToFormerAdmin() throws IOException {
    String logName = cluster.admin.getAdmin().createLog("repaired-kinds").name();
    List.of("team", "repairer").forEach(user -> addGrant(user, Right.SNAPSHOT, logName));
    cluster.admin.getAccess().addGrant(new Grant("team", Right.CHECKPOINT, logName, "team-*"));
    addGrant("repairer", Right.ADMIN, logName);
    List.of("team-1", "audit").forEach(
        name -> cluster.admin.getAdmin().registerConsumer(logName,
            new ConsumerRegistration(name, 0, false, "state", "")));
    TidemarkClient repairer = cluster.connectUser("repairer");
    repairer.getSnapshots().publishSnapshot(logName, 0, "state", new byte[1]);

    cluster.admin.getAccess().removeGrant(new Grant("repairer", Right.ADMIN, logName));

    cluster.connectUser("team").getSnapshots().publishSnapshot(logName, 0, "state", new byte[2]);
    assertFailure(ErrorCode.ACCESS_DENIED,
        () -> repairer.getSnapshots().publishSnapshot(logName, 0, "state", new byte[3]));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNoSnapshotKindToFormerAdminWithConsumerOrWithoutRival(boolean hasOwnConsumer) throws IOException {
    String logName = cluster.admin.getAdmin().createLog("repaired-kinds-" + hasOwnConsumer).name();
    addGrant("repairer", Right.SNAPSHOT, logName);
    cluster.admin.getAdmin().registerConsumer(logName, new ConsumerRegistration("team-1", 0, false, "state", ""));
    if (hasOwnConsumer) {
      addGrant("team", Right.SNAPSHOT, logName);
      cluster.admin.getAccess().addGrant(new Grant("team", Right.CHECKPOINT, logName, "team-*"));
      cluster.connectUser("team").getSnapshots().publishSnapshot(logName, 0, "state", new byte[2]);
      cluster.admin.getAccess().addGrant(new Grant("repairer", Right.CHECKPOINT, logName, "audit"));
      cluster.admin.getAdmin().registerConsumer(logName, new ConsumerRegistration("audit", 0, false, "state", ""));
    }
    addGrant("repairer", Right.ADMIN, logName);
    TidemarkClient repairer = cluster.connectUser("repairer");
    repairer.getSnapshots().publishSnapshot(logName, 0, "state", new byte[1]);

    cluster.admin.getAccess().removeGrant(new Grant("repairer", Right.ADMIN, logName));

    assertFailure(ErrorCode.ACCESS_DENIED,
        () -> repairer.getSnapshots().publishSnapshot(logName, 0, "state", new byte[3]));
  }

  @Test
  void deniesRequestsForUploadOfAnotherUser() throws IOException {
    long uploadLogId = cluster.admin.getAdmin().createLog("uploads").logId();
    addGrant("intruder", Right.SNAPSHOT, "uploads");
    cluster.admin.getSnapshots().publishSnapshot("uploads", 0, "state", new byte[1]);
    int leaderId = cluster.admin.getAdmin().getLogStatus("uploads").leaderId();
    try (RawConnection owner = cluster.openConnection(leaderId, cluster.createUserCredentials("admin"));
        RawConnection intruder = cluster.openConnection(leaderId, cluster.createUserCredentials("intruder"))) {
      Message opened = owner.sendRequest(
          new LogRequest.Control(uploadLogId, 1, "", new SnapshotCommand.BeginSnapshot(0, "state", 1), 1));
      assertThat(opened).isInstanceOf(SnapshotResponse.UploadOpened.class);
      long snapshotId = ((SnapshotResponse.UploadOpened) opened).snapshotId();

      for (Message request : List.of(new SnapshotRequest.WriteSnapshotChunk(uploadLogId, snapshotId, 0, "admin"),
          new SnapshotRequest.FinishSnapshot(uploadLogId, snapshotId, SHA_256, "admin"),
          new LogRequest.Control(uploadLogId, 2, "admin", new SnapshotCommand.AbortSnapshot(snapshotId), 1))) {
        assertThat(intruder.sendRequest(request)).isEqualTo(Failure.of(ErrorCode.ACCESS_DENIED,
            "another user than intruder began the upload of snapshot " + snapshotId));
      }
    }
  }

  @Test
  void keepsKindOfPublisherWithoutConsumers() throws IOException {
    String logName = cluster.admin.getAdmin().createLog("job-kinds").name();
    addGrant("job", Right.SNAPSHOT, logName);
    TidemarkClient job = cluster.connectUser("job");
    job.getSnapshots().publishSnapshot(logName, 0, "state", new byte[1]);
    cluster.admin.getAdmin().registerConsumer(logName, new ConsumerRegistration("reader", 0, false, "state", ""));

    assertThat(job.getSnapshots().publishSnapshot(logName, 0, "state", new byte[2]).sizeBytes()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void acceptsOneOfTwoTeamsThatDeclareAKindAtOnce(int shardCount) throws IOException {
    String logName = cluster.admin.getAdmin().createLog("simultaneous-" + shardCount).name();
    List<String> teams = List.of("billing" + shardCount, "ranking" + shardCount);
    List<TidemarkClient> clients = new ArrayList<>();
    for (String team : teams) {
      addGrant(team, Right.SNAPSHOT, logName);
      cluster.admin.getAccess().addGrant(new Grant(team, Right.CHECKPOINT, logName, team + "-*"));
      clients.add(cluster.connectUser(team));
    }
    for (int round = 0; round < 5; round++) {
      String kind = "kind" + round;
      List<CompletableFuture<String>> results = IntStream.range(0, 2).mapToObj(index -> CompletableFuture
          .supplyAsync(() -> clients.get(index).getAdmin().registerConsumer(logName,
              new ConsumerRegistration(teams.get(index) + "-" + kind, 0, false, kind, "").withShardCount(shardCount)),
              Thread::startVirtualThread)
          .handle((_, error) -> error == null ? "OK" : ((TidemarkException) error.getCause()).getCode().name()))
          .toList();

      assertThat(results).extracting(CompletableFuture::join).containsExactlyInAnyOrder("OK", "ACCESS_DENIED");
    }
  }

  @Test
  void sharesAKindBetweenItsPublisherAndUsersThatOnlyRestore() throws IOException {
    String logName = cluster.admin.getAdmin().createLog("restorers").name();
    addGrant("ledger", Right.SNAPSHOT, logName);
    for (String team : List.of("audit", "ledger", "reports")) {
      cluster.admin.getAccess().addGrant(new Grant(team, Right.CHECKPOINT, logName, team + "-*"));
      cluster.connectUser(team).getAdmin().registerConsumer(logName,
          new ConsumerRegistration(team + "-1", 0, false, "state", ""));
    }

    assertThat(cluster.admin.getAdmin().listConsumers(logName)).hasSize(3);
  }

  @Test
  void recordsAuthenticatedActorInsteadOfClaimedOne() throws IOException {
    addGrant("alice", Right.ADMIN, LOG);
    AccessAdmin.NewToken token = cluster.admin.getAccess().createToken("alice", Optional.empty());
    Map<String, TidemarkClient> clientsByActor = Map.of("alice", cluster.connectUser("alice"),
        "alice (token " + token.tokenId() + ")", cluster.connectClient(cluster.createTokenCredentials(token.token())));
    clientsByActor.forEach((actor, client) -> assertThat(evictConsumer(client)).isEqualTo(actor));
  }

  @Test
  void appliesUsersRightsToRequestsThatNodeMakesOnItsBehalf() {
    TidemarkClient proxy = cluster.connectClient(cluster.getNode(2).getSecurity().getNetwork(Identity.ofUser("bob")));
    assertFailure(ErrorCode.ACCESS_DENIED, () -> evictConsumer(proxy));
    addGrant("bob", Right.ADMIN, LOG);
    assertThat(evictConsumer(proxy)).isEqualTo("bob");
  }

  @Test
  void refusesInternalRequestsEvenToAdmin() throws IOException {
    List<Message> requests = List.of(new PeerMessage.Hello(SecureCluster.CLUSTER_ID, 2, 1, 0),
        (Message) new MessageGenerator(1).generateValue(PeerMessage.Consensus.class),
        new ReplicaRequest.FetchEntries(logId, 1, new LogPosition(1, 1, 0)),
        new ReplicaRequest.FetchRaftSnapshot(logId, 1),
        new SnapshotRequest.CopySnapshotChunk(logId, 1, 0), new SnapshotRequest.FlushSnapshotCopy(logId, 1, SHA_256),
        new SnapshotRequest.ReadBlobChunk(logId, "blob", 0), createControl(new PolicyCommand.SetBudget(1)),
        createControl(new PolicyCommand.MarkDeleted()), createControl(new PolicyCommand.RecordTrustedDisk(1, "forged")),
        new LogRequest.Append(LogDescriptor.METADATA_LOG_ID, 1, 0, -1, -1),
        new LogRequest.Control(LogDescriptor.METADATA_LOG_ID, 1, "node:1", new SessionCommand.OpenSession("")),
        new LogRequest.Control(LogDescriptor.METADATA_LOG_ID, 1, "node:1", new PolicyCommand.Trim(1)));
    try (RawConnection connection = cluster.openConnection(1, cluster.createUserCredentials("admin"))) {
      for (Message request : requests) {
        assertThat(connection.sendRequest(request)).as("%s", request).isEqualTo(
            Failure.of(ErrorCode.ACCESS_DENIED, "only nodes may send this request, not user admin"));
      }
    }
  }

  @Test
  void limitsAdminOfPrefixToGrantsWithinThatPrefix() throws IOException {
    addGrant("team-lead", Right.ADMIN, "team.*");
    AccessAdmin access = cluster.connectUser("team-lead").getAccess();
    Grant allowed = new Grant("member", Right.READ, "team.events*");
    access.addGrant(allowed);
    for (String pattern : List.of("*", "team*", LOG)) {
      assertFailure(ErrorCode.ACCESS_DENIED, () -> access.addGrant(new Grant("team-lead", Right.READ, pattern)));
    }
    assertFailure(ErrorCode.ACCESS_DENIED, () -> access.createToken("admin", Optional.empty()));
    assertFailure(ErrorCode.INVALID_ARGUMENT, () -> access.removeGrant(new Grant("member", Right.READ, "team.events")));
    assertThat(access.listAccess().grants()).containsExactly(allowed, new Grant("team-lead", Right.ADMIN, "team.*"));
  }

  @Test
  void endsOpenSessionsAndSubscriptionsOfRevokedToken() throws Exception {
    addGrant("service", Right.APPEND, LOG);
    addGrant("service", Right.READ, LOG);
    AccessAdmin.NewToken token = cluster.admin.getAccess().createToken("service", Optional.empty());
    TidemarkClient client = cluster.connectClient(cluster.createTokenCredentials(token.token()));
    AppendSession session = client.openSession(LOG);
    // Several TLS records per frame, on a connection that moves to the log's event loop.
    byte[] value = new byte[700_000];
    new SplittableRandom(1).nextBytes(value);
    session.append(null, VALUE).join();
    LogReader reader = client.openReader(LOG, ReadOptions.fromOffset(session.append(null, value).join()).follow(true));
    assertThat(reader.poll(SecureCluster.TIMEOUT).iterator().next().value()).isEqualTo(value);

    cluster.admin.getAccess().revokeToken(token.tokenId());
    assertFailure(ErrorCode.UNAUTHENTICATED, () -> reader.poll(SecureCluster.TIMEOUT));
    assertThatThrownBy(session.append(null, VALUE)::join).cause().isInstanceOfSatisfying(AppendException.class,
        exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
    assertFailure(ErrorCode.UNAUTHENTICATED, () -> client.getAdmin().listLogs());
    assertFailure(ErrorCode.UNAUTHENTICATED, client::close);
  }

  @Test
  void endsAStreamOfBlocksWhoseRightIsRevoked() throws Exception {
    addGrant("fetcher", Right.READ, LOG);
    long offset;
    try (AppendSession session = cluster.admin.openSession(LOG)) {
      offset = session.append(null, VALUE).join();
    }
    try (RawConnection connection = cluster.openConnection(1, cluster.createUserCredentials("fetcher"))) {
      SecureCluster.waitUntil("the grant", () -> connection
          .sendRequest(new LogRequest.Subscribe(logId, offset, false, "", 0)) instanceof ReadResponse.Subscribed);
      connection.sendControl(new StreamControl.FetchBlocks(1, StreamControl.FetchBlocks.AT_OFFSET, 0, offset));
      connection.sendControl(new StreamControl.AddCredit(1 << 20));
      RawConnection.awaitResult(connection.firstBlockData);

      cluster.admin.getAccess().removeGrant(new Grant("fetcher", Right.READ, LOG));

      assertThat(connection.closeReason).succeedsWithin(SecureCluster.TIMEOUT);
    }
  }

  @Test
  void refusesUnknownAndExpiredTokens() throws Exception {
    String expired = cluster.admin.getAccess().createToken("admin", Optional.of(Duration.ofMillis(1))).token();
    for (String token : List.of(Tokens.generateToken(), expired)) {
      TidemarkClient client = cluster.connectClient(cluster.createTokenCredentials(token));
      assertThatThrownBy(client.getAdmin()::listLogs).hasMessageContaining("unknown, expired or revoked")
          .hasMessageNotContaining(token);
    }
  }

  @Test
  void enforcesRightsAfterRestartWithoutMajority() throws Exception {
    addGrant("auditor", Right.READ, LOG);
    addGrant("auditor", Right.APPEND, LOG);
    cluster.admin.getAccess().removeGrant(new Grant("auditor", Right.APPEND, LOG));
    String token = cluster.admin.getAccess().createToken("auditor", Optional.empty()).token();
    Path accessFile = cluster.getConfig(1).dataDirectory().resolve("access");
    SecureCluster.waitUntil("node 1 has stored the token's hash", () -> Files.exists(accessFile)
        && Files.readString(accessFile, StandardCharsets.ISO_8859_1).contains(Tokens.computeHash(token)));
    assertThat(Files.readString(accessFile, StandardCharsets.ISO_8859_1)).doesNotContain(token);

    IntStream.of(2, 3, 1).forEach(cluster::stopNode);
    cluster.startNode(1);
    try (RawConnection connection = cluster.openConnection(1, cluster.createTokenCredentials(token))) {
      assertThat(RawConnection.awaitResult(connection.handshake)).isEmpty();
      assertThat(connection.sendRequest(createControl(new SessionCommand.OpenSession("")))).isInstanceOfSatisfying(
          Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.ACCESS_DENIED));
      SecureCluster.waitUntil("a local read is served", () -> connection
          .sendRequest(
              new LogRequest.Subscribe(logId, LogRequest.FROM_FLOOR, true, "", 1)) instanceof ReadResponse.Subscribed);
    } finally {
      cluster.startNode(2);
      cluster.startNode(3);
    }
  }

  private static List<Message> listRequests(Right right) {
    return switch (right) {
      case APPEND -> List.of(new LogRequest.Append(logId, 1, 0, -1, -1), new LogRequest.Produce(logId),
          new AppendGroup(List.of(new AppendGroup.Part(new LogRequest.Append(logId, 1, 0, -1, -1), 0))),
          createControl(new SessionCommand.OpenSession("name")), createControl(new SessionCommand.CloseSession(1, 1)));
      case READ ->
          List.of(new LogRequest.Subscribe(logId, 0, true, "", 1),
              new SnapshotRequest.ReadSnapshotChunk(logId, 1, 0, 1));
      case CHECKPOINT -> List.of(createControl(new ConsumerCommand.RegisterConsumer("reader", 0, false, "", "")),
          createControl(new ConsumerCommand.OpenConsumer("reader")),
          createControl(new ConsumerCommand.Checkpoint("reader", -1, 0)),
          createControl(new ConsumerCommand.RewindConsumer("reader", 0)));
      case SNAPSHOT -> List.of(createControl(new SnapshotCommand.BeginSnapshot(0, "kind", 1)),
          createControl(new SnapshotCommand.AbortSnapshot(1)), new SnapshotRequest.WriteSnapshotChunk(logId, 1, 0),
          createControl(new SnapshotCommand.PublishExternalSnapshot(0, "kind", "file:/snapshot", 1, "")),
          new SnapshotRequest.FinishSnapshot(logId, 1, SHA_256));
      case ADMIN ->
          List.of(createControl(new PolicyCommand.Trim(1)), createControl(new PolicyCommand.UpdateSettings(Map.of())),
              createControl(new SessionCommand.DeleteSession("name", "why", 0)),
              createControl(new ConsumerCommand.EvictConsumer("reader", "why")),
              new ReplicaRequest.TrustDisk(logId, "actor", "why"),
              new ReplicaRequest.TransferLeadership(logId, 0), new NodeRequest.DeleteLog(logId, "actor", 1, 0),
              new NodeRequest.CreateLog("new", Map.of(), 1, "actor"),
              new NodeRequest.SetNodeState(1, NodeState.values()[0], "actor"),
              new NodeRequest.ChangeReplicas(logId, List.of(), List.of(), List.of(), "actor"),
              new AccessRequest.ChangeAccess(1, new AccessChange.AddGrant(new Grant("user", Right.READ, LOG))),
              new AccessRequest.ChangeAccess(1, new AccessChange.AddToken("admin", SHA_256, 0)),
              new LogRequest.Subscribe(LogDescriptor.METADATA_LOG_ID, 0, true, "", 1));
    };
  }

  private static void useRight(TidemarkClient client, Right right) {
    switch (right) {
      case APPEND -> client.openSession(LOG).append(null, VALUE).join();
      case READ -> client.openReader(LOG, ReadOptions.fromFloor()).close();
      case CHECKPOINT -> registerConsumer(client, "reader");
      case SNAPSHOT -> client.getSnapshots().publishExternalSnapshot(LOG, 0, "kind", "file:/snapshot", 1, "");
      case ADMIN -> client.getAdmin().updateSettings(LOG, Map.of("max-record-bytes", "2MiB"));
    }
  }

  /** Returns the actor of the decision. */
  private static String evictConsumer(TidemarkClient client) {
    String name = "evicted-" + cluster.admin.getAdmin().listConsumers(LOG).size();
    registerConsumer(cluster.admin, name);
    client.getAdmin().evictConsumer(LOG, name, "a test");
    return cluster.admin.getAdmin().listDecisions(LOG).stream().filter(decision -> decision.subject().equals(name))
        .findFirst().orElseThrow().actor();
  }

  private static void registerConsumer(TidemarkClient client, String name) {
    client.getAdmin().registerConsumer(LOG, new ConsumerRegistration(name, LogRequest.FROM_FLOOR, false, "", ""));
  }

  private static void addGrant(String user, Right right, String logPattern) {
    cluster.admin.getAccess().addGrant(new Grant(user, right, logPattern, right == Right.CHECKPOINT ? "*" : ""));
  }

  private static LogRequest.Control createControl(Command command) {
    return new LogRequest.Control(logId, 0, "actor", command);
  }

  private static void assertFailure(ErrorCode expectedCode, ThrowingCallable operation) {
    assertThatThrownBy(operation).isInstanceOfSatisfying(TidemarkException.class,
        exception -> assertThat(exception.getCode()).as(exception.getMessage()).isEqualTo(expectedCode));
  }
}
