package io.tidemark.client.internal;

import static io.tidemark.client.internal.ScriptedCluster.LOCATION;
import static io.tidemark.client.internal.ScriptedCluster.getFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.ScriptedCluster.Request;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotTransferTest {
  private static final Failure UNCONFIRMED_DENIAL =
      Failure.of(ErrorCode.ACCESS_DENIED, "denied").withUnconfirmedVersion(5);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AsyncClient client = cluster.connectClient(ClientOptions.DEFAULTS);
  private final byte[] content = new byte[6 * SnapshotChunks.CHUNK_BYTES + 17];
  private final byte[] received = new byte[content.length];
  private SnapshotInfo snapshot;

  @BeforeEach
  void createSnapshot() {
    new Random(1).nextBytes(content);
    MessageDigest digest = Checksums.createSha256();
    digest.update(content);
    snapshot = new SnapshotInfo(12, SnapshotInfo.Form.STORED, "ledger", 5, content.length,
        SnapshotChunks.finishDigest(digest), "", 0, "");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void uploadAbortsAndStartsOverOnTheNextLeader() {
    CompletableFuture<SnapshotInfo> result = startUpload(
        (position, chunk) -> System.arraycopy(content, (int) position, chunk, 0, chunk.length));
    assertThat(cluster.takeRequests(0)).hasSize(SnapshotChunks.WINDOW_CHUNKS);
    cluster.killNode(1);
    cluster.electLeader(2);
    Request abort = cluster.takeRequest(100);
    assertThat(((LogRequest.Control) abort.message()).command()).isEqualTo(new SnapshotCommand.AbortSnapshot(11));
    abort.answer(Response.DONE);
    Request begin = cluster.takeRequest(0);
    assertThat(((LogRequest.Control) begin.message()).command())
        .isEqualTo(new SnapshotCommand.BeginSnapshot(5, "ledger", content.length, 77));
    begin.answer(new SnapshotResponse.UploadOpened(12));

    for (int round = 0; round < 2; round++) {
      for (Request request : cluster.takeRequests(0)) {
        int position = (int) ((SnapshotRequest.WriteSnapshotChunk) request.message()).position();
        System.arraycopy(request.payload(), 0, received, position, request.payload().length);
        request.answer(Response.DONE);
      }
    }
    Request finish = cluster.takeRequest(0);
    finish.answer(new SnapshotResponse.SnapshotPublished(snapshot));

    assertThat(finish.message()).isEqualTo(new SnapshotRequest.FinishSnapshot(LOCATION.logId(), 12, snapshot.sha256()));
    assertThat(received).isEqualTo(content);
    assertThat(result).isCompletedWithValue(snapshot);
  }

  @Test
  void uploadIsAbortedIfItsSourceFails() {
    CompletableFuture<SnapshotInfo> result = startUpload((position, chunk) -> {
      throw new IllegalStateException("unreadable");
    });
    Request abort = cluster.takeRequest(0);
    abort.answer(Response.DONE);

    assertThat(((LogRequest.Control) abort.message()).command()).isEqualTo(new SnapshotCommand.AbortSnapshot(11));
    assertThat(result).isCompletedExceptionally();
  }

  @Test
  void uploadWaitsForOneOfTheOpenUploadsToFinish() {
    CompletableFuture<SnapshotInfo> result = new SnapshotUpload(client, ScriptedCluster.LOCATION,
        new SnapshotCommand.BeginSnapshot(0, "ledger", 1), (position, chunk) -> {}, Runnable::run).start();

    cluster.takeRequest(0).answer(Failure.of(ErrorCode.LIMIT_EXCEEDED, "16 uploads; " + Limits.UPLOAD_LIMIT_ADVICE));

    assertThat(((LogRequest.Control) cluster.takeRequest(400).message()).command())
        .isInstanceOf(SnapshotCommand.BeginSnapshot.class);
    assertThat(result).isNotDone();
  }

  @Test
  void downloadContinuesAtItsPositionOnAnotherReplica() {
    CompletableFuture<SnapshotInfo> result = startDownload();
    Request first = cluster.takeRequests(0).get(0);
    serveChunk(first, false);
    cluster.takeRequests(0);
    cluster.killNode(first.getNodeId());

    List<Request> served = serveChunks(nodeId -> false);

    assertThat(served).hasSize(6);
    assertThat(result).isCompletedWithValue(snapshot);
    assertThat(received).isEqualTo(content);
  }

  @Test
  void downloadLeavesAReplicaThatAnswersOnlyPings() {
    CompletableFuture<SnapshotInfo> result = startDownload();
    cluster.takeRequests(0);

    cluster.takeRequests(6_000).forEach(request -> serveChunk(request, false));
    serveChunks(nodeId -> false);

    assertThat(result).isCompletedWithValue(snapshot);
  }

  @Test
  void downloadReportsAReplacedSnapshotWhileOneReplicaIsUnavailable() {
    CompletableFuture<SnapshotInfo> result = startDownload();

    for (int round = 0; round < 20 && !result.isDone(); round++) {
      cluster.takeRequests(50).forEach(request -> request.answer(
          Failure.of(request.getNodeId() == 1 ? ErrorCode.REPLICA_UNAVAILABLE : ErrorCode.UNKNOWN_SNAPSHOT,
              "refused")));
    }

    assertThat(result).isCompletedExceptionally();
    assertThat(Failures.unwrapFailure(result.handle((unused, error) -> error).join()).code())
        .isEqualTo(ErrorCode.UNKNOWN_SNAPSHOT);
  }

  @Test
  void downloadAsksAnotherReplicaAfterAnUnconfirmedDenial() {
    CompletableFuture<SnapshotInfo> result = startDownload();

    cluster.takeRequests(0).forEach(request -> request.answer(UNCONFIRMED_DENIAL));
    serveChunks(nodeId -> false);

    assertThat(result).isCompletedWithValue(snapshot);
  }

  @Test
  void downloadReportsTheUnconfirmedDenialOfEveryReplica() {
    CompletableFuture<SnapshotInfo> result = startDownload();

    for (int round = 0; round < 40 && !result.isDone(); round++) {
      cluster.takeRequests(50).forEach(request -> request.answer(UNCONFIRMED_DENIAL));
    }

    assertThat(getFailure(result).getCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
  }

  @Test
  void downloadFindsTheOnlyReplicaWithIntactBytes() {
    CompletableFuture<SnapshotInfo> result = startDownload();
    serveChunks(nodeId -> nodeId != 1);

    assertThat(result).isCompletedWithValue(snapshot);
    assertThat(received).isEqualTo(content);
  }

  @Test
  void downloadFailsIfNoReplicaMatchesTheDigest() {
    CompletableFuture<SnapshotInfo> result = startDownload();
    serveChunks(nodeId -> true);
    assertThat(getFailure(result).getCode()).isEqualTo(ErrorCode.CORRUPT_DATA);
  }

  private CompletableFuture<SnapshotInfo> startUpload(SnapshotUpload.Source source) {
    CompletableFuture<SnapshotInfo> result = new SnapshotUpload(client, LOCATION,
        new SnapshotCommand.BeginSnapshot(5, "ledger", content.length), source, cluster.loop).start();
    cluster.takeRequest(0).answer(new SnapshotResponse.UploadOpened(11, 77));
    return result;
  }

  private CompletableFuture<SnapshotInfo> startDownload() {
    return new SnapshotDownload(client, LOCATION, snapshot,
        (position, chunk) -> System.arraycopy(chunk, 0, received, (int) position, chunk.length), cluster.loop).start();
  }

  /** Answers each round in reverse order, as a replica with several reading threads may. */
  private List<Request> serveChunks(IntPredicate isCorruptNode) {
    List<Request> served = new ArrayList<>();
    for (List<Request> round = cluster.takeRequests(25); !round.isEmpty(); round = cluster.takeRequests(25)) {
      for (int index = round.size() - 1; index >= 0; index--) {
        serveChunk(round.get(index), isCorruptNode.test(round.get(index).getNodeId()));
      }
      served.addAll(round);
    }
    return served;
  }

  private void serveChunk(Request request, boolean corrupt) {
    SnapshotRequest.ReadSnapshotChunk read = (SnapshotRequest.ReadSnapshotChunk) request.message();
    byte[] chunk = Arrays.copyOfRange(content, (int) read.position(), (int) read.position() + read.length());
    chunk[0] ^= (byte) (corrupt ? 1 : 0);
    request.answer(Response.DONE, chunk);
  }
}
