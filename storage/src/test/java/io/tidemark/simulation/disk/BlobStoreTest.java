package io.tidemark.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.storage.blob.BlobStore;
import io.tidemark.storage.blob.BlobStore.CommitResult;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A blob is either absent or complete, and its damaged bytes are never served. */
class BlobStoreTest {
  private static final int CHUNK_BYTES = 100_001;

  private final byte[] content = new byte[1_200_000];
  private StorageFixture fixture = new StorageFixture(1);

  BlobStoreTest() throws IOException {
    new SplittableRandom(1).nextBytes(content);
  }

  @Test
  void servesAnyRangeOfCommittedBlobAfterPowerLoss() throws Exception {
    assertThat(uploadBlob("a", computeDigest())).isEqualTo(CommitResult.COMMITTED);
    fixture.restartHost();

    assertThat(getBlobs().listBlobs()).containsExactly("a");
    assertThat(verifyBlob("a")).isTrue();
    for (int position : List.of(0, 1, 65_535, 65_536, content.length - 1, content.length)) {
      assertThat(readBlob("a", position, 70_000).orElseThrow())
          .isEqualTo(Arrays.copyOfRange(content, position, Math.min(position + 70_000, content.length)));
    }
    fixture.closeReplica();
  }

  @Test
  void storesEmptyBlob() {
    fixture.awaitCompletion(onDurable -> getBlobs().putBlob("a", new byte[0], onDurable));

    assertThat(readBlob("a", 0, 10).orElseThrow()).isEmpty();
    assertThat(readBlob("missing", 0, 10)).isEmpty();
  }

  @Test
  void leavesNoFileAfterMismatchFullDiskAbortOrClose() throws Exception {
    List<Path> files = fixture.disk.listFiles();
    assertThat(uploadBlob("a", new byte[32])).isEqualTo(CommitResult.DIGEST_MISMATCH);
    appendContent("b").abort();
    fixture.runAllTasks();
    fixture.disk.setCapacityBytes(500_000);
    assertThat(uploadBlob("c", computeDigest())).isEqualTo(CommitResult.DISK_FULL);
    assertThat(fixture.disk.listFiles()).isEqualTo(files);

    fixture.awaitCompletion(onWritten -> getBlobs().createWriter("d").appendChunk(Unpooled.copyInt(1), onWritten));
    assertThat(getBlobs().listBlobs()).isEmpty();
    fixture.closeReplica();
    assertThat(fixture.disk.listFiles()).isEqualTo(files);
  }

  @Test
  void reportsDamagedRangeUntilBlobIsReplaced() throws Exception {
    uploadBlob("a", computeDigest());
    fixture.disk.flipBit(fixture.listFiles(".blob").getFirst(), 1_100_000);

    assertThat(readBlob("a", 0, 1000)).isPresent();
    assertThat(readBlob("a", 1_090_000, 20_000)).isEmpty();
    assertThat(verifyBlob("a")).isFalse();
    uploadBlob("a", computeDigest());
    assertThat(verifyBlob("a")).isTrue();
  }

  @Test
  void ordersDeletionAndReplacementOfOneName() throws IOException {
    fixture.awaitCompletion(onDurable -> getBlobs().putBlob("a", new byte[]{1}, onDurable));
    getBlobs().deleteBlob("a");
    assertThat(getBlobs().containsBlob("a")).isFalse();
    fixture.awaitCompletion(onDurable -> getBlobs().putBlob("a", new byte[]{2}, onDurable));
    getBlobs().putBlob("a", new byte[]{3}, () -> {});
    getBlobs().deleteBlob("a");
    fixture.runAllTasks();

    assertThat(readBlob("a", 0, 10).orElseThrow()).containsExactly(3);
    getBlobs().deleteBlob("a");
    fixture.runAllTasks();
    assertThat(fixture.listFiles(".blob")).isEmpty();
  }

  @Test
  void keepsBlobsAtomicAndAheadOfLaterCheckpointAtEveryCrashPoint() throws Exception {
    byte[] digest = computeDigest();
    for (int run = 0; run < 120; run++) {
      fixture = new StorageFixture(run);
      Entry first = fixture.appendSegments(LogTail.START, 1, 1, 10).getFirst();
      fixture.store.appendEntry(StorageFixture.createEntry(first.header().getTailAfter(), 1, true, 10));
      fixture.awaitCompletion(fixture.store::flush);
      fixture.disk.crashAfterOperations(run % 40);
      List<String> reported = new ArrayList<>();
      appendContent("streamed").commit(digest, _ -> reported.add("streamed"));
      getBlobs().putBlob("page", new byte[]{1}, () -> reported.add("page"));
      fixture.store
          .saveCheckpoint(CapturedRaftSnapshot.of(StorageFixture.createCheckpoint(first.header().getTailAfter())));
      fixture.runAllTasks();

      if (fixture.restartHost().checkpoint().tail().getIndex() > 0) {
        reported.add("page");
      }
      assertThat(getBlobs().listBlobs()).containsAll(reported).allMatch(this::verifyBlob);
    }
  }

  @Test
  void refusesNameThatLeavesItsDirectory() {
    assertThatIllegalArgumentException().isThrownBy(() -> getBlobs().createWriter("../a"))
        .withMessageContaining("../a");
  }

  private BlobStore getBlobs() {
    return fixture.store.getBlobStore();
  }

  private byte[] computeDigest() throws Exception {
    return MessageDigest.getInstance("SHA-256").digest(content);
  }

  private BlobStore.Writer appendContent(String name) {
    BlobStore.Writer writer = getBlobs().createWriter(name);
    for (int start = 0; start < content.length; start += CHUNK_BYTES) {
      writer.appendChunk(Unpooled.wrappedBuffer(content, start, Math.min(CHUNK_BYTES, content.length - start)),
          () -> {});
    }
    return writer;
  }

  private CommitResult uploadBlob(String name, byte[] digest) {
    return fixture.awaitResult(onResult -> appendContent(name).commit(digest, onResult));
  }

  private Optional<byte[]> readBlob(String name, long position, int maxBytes) {
    return fixture.awaitResult(
        onResult -> getBlobs().readBlob(name, position, maxBytes,
            range -> onResult.accept(range.map(ByteBufUtil::getBytes))));
  }

  private boolean verifyBlob(String name) {
    return readBlob(name, 0, Integer.MAX_VALUE).isPresent();
  }
}
