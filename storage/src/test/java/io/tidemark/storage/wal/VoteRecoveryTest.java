package io.tidemark.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.MirroredFile;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.recovery.RecoveredReplica;
import io.tidemark.storage.recovery.ReplicaDirectory;
import io.tidemark.storage.shared.SharedLogIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** One log's vote is only in the table, while other logs rewrite that table. */
class VoteRecoveryTest {
  private static final LogDescriptor DESCRIPTOR =
      new LogDescriptor(7, "orders", List.of(1, 2, 3), LogSettings.DEFAULTS, 1 << 30);
  private static final long OTHER_LOG_ID = 8;
  private static final HardState VOTED = new HardState(Long.MAX_VALUE, true, false);

  private final SimulatedFileSystem disk = new SimulatedFileSystem(1);
  private final StorageContext context = new StorageContext(disk, Runnable::run, Runnable::run, Runnable::run,
      new UnpooledByteBufAllocator(false), new SplittableRandom(1));
  private final ReplicaDirectory directory = new ReplicaDirectory(context, Path.of("/data/7"));
  private VoteTable table;

  VoteRecoveryTest() throws IOException {
    FileOperations.createDirectories(disk, Path.of("/data"));
    table = openTable();
    directory.createFiles(DESCRIPTOR, HardState.FOUNDING);
    assertThat(trySaveVote(DESCRIPTOR.logId())).isTrue();
  }

  @Test
  void keepsRowUntilTheHardStateFileHoldsTheVote() throws IOException {
    RecoveredReplica replica = directory.recoverFiles(DESCRIPTOR, new SharedLogIndex(context, DESCRIPTOR.logId()));
    RecoveredReplica unwritable = new RecoveredReplica(
        new MirroredFile<>(disk, Path.of("/missing/hard-state"), replica.hardStateFile().format()),
        replica.directory(), replica.log());
    assertThatIOException().isThrownBy(() -> table.recoverVote(DESCRIPTOR.logId(), unwritable));

    assertThat(trySaveVote(OTHER_LOG_ID)).isTrue();

    assertThat(recoverAfterPowerLoss()).isEqualTo(VOTED);
  }

  @Test
  void storesVotesOnAFullDisk() throws IOException {
    disk.setCapacityBytes(disk.getUsedBytes());

    assertThat(trySaveVote(OTHER_LOG_ID)).isTrue();

    assertThat(recoverAfterPowerLoss()).isEqualTo(VOTED);
  }

  @Test
  void opensOnAFullDiskAfterAnInterruptedCreation() throws IOException {
    disk.delete(Path.of("/data/votes"));
    openTable();
    removeSecondCopyAndFillDisk();

    table = openTable();

    assertThat(trySaveVote(OTHER_LOG_ID)).as("the replica's own file takes the vote").isFalse();
  }

  @Test
  void keepsTheOnlyCopyOfAVoteOnAFullDisk() throws IOException {
    removeSecondCopyAndFillDisk();

    assertThatIOException().isThrownBy(this::openTable);

    disk.setCapacityBytes(1 << 30);
    assertThat(recoverAfterPowerLoss()).isEqualTo(VOTED);
  }

  @Test
  void refusesRowsBeyondItsCapacityUntilALogIsDeleted() throws IOException {
    long logId = Long.MAX_VALUE;
    for (int rowCount = 1; rowCount < 1_350; rowCount++) {
      assertThat(trySaveVote(logId--)).isTrue();
    }
    assertThat(trySaveVote(logId)).isFalse();

    table.removeRow(Long.MAX_VALUE);

    assertThat(trySaveVote(logId)).isTrue();
    assertThat(recoverAfterPowerLoss()).isEqualTo(VOTED);
  }

  private void removeSecondCopyAndFillDisk() throws IOException {
    try (FileHandle handle = disk.openFile(Path.of("/data/votes"), OpenOption.WRITE)) {
      handle.truncate(32 << 10);
      handle.flush();
    }
    disk.setCapacityBytes(disk.getUsedBytes());
  }

  private VoteTable openTable() throws IOException {
    return new VoteTable(context, Path.of("/data/votes"), true, _ -> true);
  }

  private boolean trySaveVote(long logId) {
    List<Boolean> results = new ArrayList<>();
    boolean isAccepted = table.trySave(logId, HardState.FOUNDING, VOTED, failure -> results.add(failure == null));
    assertThat(results).isEqualTo(isAccepted ? List.of(true) : List.of());
    return isAccepted;
  }

  private HardState recoverAfterPowerLoss() throws IOException {
    disk.losePower();
    table = openTable();
    return table.recoverVote(DESCRIPTOR.logId(),
        directory.recoverFiles(DESCRIPTOR, new SharedLogIndex(context, DESCRIPTOR.logId()))).log().hardState();
  }
}
