package io.tidemark.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.storage.DataDirectory;
import io.tidemark.storage.fs.DiskFullException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whatever interrupts the storage, it recovers a prefix of its write queue that includes all it reported durable. */
@Tag("long")
@net.jqwik.api.Tag("long")
class StorageCrashTest {
  private static final int ROUND_COUNT = 4;
  private static final int STEP_COUNT = 120;

  @Property(tries = 25, shrinking = ShrinkingMode.OFF, seed = "1")
  void survivesPowerLossAfterEveryFileOperation(@ForAll long seed, @ForAll boolean sharesFlushes) throws IOException {
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      StorageFixture fixture = createFixture(seed, sharesFlushes);
      StorageWorkload workload = new StorageWorkload(fixture, seed);
      fixture.disk.crashAfterOperations(operationCount);
      workload.runSteps(STEP_COUNT);
      crashed = fixture.disk.hasCrashed();
      workload.checkRecovery(fixture.restartHost());
    }
  }

  @Property(tries = 375, shrinking = ShrinkingMode.OFF, seed = "1")
  void survivesRepeatedCrashesIncludingDuringRecovery(@ForAll long seed, @ForAll boolean sharesFlushes)
      throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    StorageFixture fixture = createFixture(seed, sharesFlushes);
    StorageWorkload workload = new StorageWorkload(fixture, seed);
    for (int round = 0; round < ROUND_COUNT; round++) {
      fixture.disk.crashAfterOperations(random.nextInt(150));
      workload.runSteps(STEP_COUNT);
      crashRandomly(fixture, random);
      fixture.disk.crashAfterOperations(random.nextInt(20));
      try {
        fixture.openReplica();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("simulated crash");
      }
      crashRandomly(fixture, random);
      workload.checkRecovery(fixture.openReplica());
    }
  }

  @Test
  void powerLossDuringTruncationLeavesPrefixWithEveryKeptEntry() throws IOException {
    Set<Long> recoveredIndexes = new TreeSet<>();
    for (int run = 0; run < 200; run++) {
      StorageFixture fixture = new StorageFixture(run);
      List<Entry> entries = fixture.appendSegments(LogTail.START, 1, 8, 200);
      fixture.disk.crashAfterOperations(run % 5);
      fixture.store.truncateAfter(entries.get(1).header().getTailAfter());
      fixture.store.flush(() -> {});
      fixture.runAllTasks();
      boolean completed = !fixture.disk.hasCrashed();

      long lastIndex = fixture.restartHost().tail().getIndex();
      assertThat(lastIndex).isBetween(2L, completed ? 2L : 8L);
      assertThat(fixture.readRange(1, lastIndex))
          .isEqualTo(StorageFixture.describeEntries(entries.subList(0, (int) lastIndex)));
      recoveredIndexes.add(lastIndex);
    }
    assertThat(recoveredIndexes).as("completed, undone and torn truncations").contains(2L, 8L).hasSizeGreaterThan(2);
  }

  @Property(tries = 375, shrinking = ShrinkingMode.OFF, seed = "1")
  void recoversOnlyDurableDataAfterFailedFlush(@ForAll long seed, @ForAll boolean sharesFlushes) throws IOException {
    StorageFixture fixture = createFixture(seed, sharesFlushes);
    StorageWorkload workload = new StorageWorkload(fixture, seed);
    for (int round = 0; round < ROUND_COUNT; round++) {
      workload.runSteps(STEP_COUNT / 2);
      fixture.disk.failNextFlush();
      workload.runSteps(Integer.MAX_VALUE);
      fixture.runAllTasks();
      assertThat(fixture.failures).singleElement().asString().contains("simulated flush failure");
      fixture.closeReplica();
      workload.checkRecovery(fixture.restartProcess());
      workload.checkRecovery(fixture.restartHost());
    }
  }

  @Property(tries = 100, shrinking = ShrinkingMode.OFF, seed = "1")
  void recoversOnFullDiskAndContinuesOnceSpaceIsFree(@ForAll long seed) throws IOException {
    StorageFixture fixture = new StorageFixture(seed);
    StorageWorkload workload = new StorageWorkload(fixture, seed);
    for (int round = 0; round < ROUND_COUNT; round++) {
      workload.runSteps(STEP_COUNT / 2);
      assertThat(fixture.failures).isEmpty();
      fixture.disk.setCapacityBytes(0);
      workload.runSteps(Integer.MAX_VALUE);
      assertThat(fixture.failures).singleElement().isInstanceOf(DiskFullException.class);
      workload.checkRecovery(round % 2 == 0 ? fixture.restartProcess() : fixture.restartHost());
      fixture.disk.setCapacityBytes(1L << 32);
    }
  }

  @Property(tries = 250, shrinking = ShrinkingMode.OFF, seed = "1")
  void releasesEverythingWhenClosedWithOperationsInProgress(@ForAll long seed, @ForAll boolean sharesFlushes)
      throws IOException {
    StorageFixture fixture = createFixture(seed, sharesFlushes);
    StorageWorkload workload = new StorageWorkload(fixture, seed);
    workload.runSteps(STEP_COUNT);
    Entry entry = StorageFixture.createEntry(LogTail.START, 1, true, 10);
    fixture.store.repairEntries(List.of(entry), () -> {
      throw new AssertionError("a callback ran after close");
    });
    fixture.closeReplica();

    assertThat(entry.frame().refCnt()).isOne();
    workload.checkRecovery(fixture.restartProcess());
  }

  @Test
  void createsAndDeletesReplicasAtomically() throws IOException {
    LogDescriptor created = new LogDescriptor(8, "payments", List.of(1), LogSettings.DEFAULTS, 1);
    Set<Integer> listedCounts = new TreeSet<>();
    int completedCount = 0;
    for (int run = 0; run < 400; run++) {
      StorageFixture fixture = new StorageFixture(run);
      List<Entry> entries = fixture.appendSegments(LogTail.START, 2, 2, 100);
      fixture.disk.killProcess();
      DataDirectory directory = fixture.openDirectory();
      fixture.disk.crashAfterOperations(run % 50);
      try {
        directory.createReplica(created, HardState.FOUNDING);
        directory.deleteReplica(StorageFixture.DESCRIPTOR.logId());
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("simulated crash");
      }
      boolean completed = !fixture.disk.hasCrashed();
      fixture.disk.losePower();

      directory = fixture.openDirectory();
      List<LogDescriptor> listed = directory.listReplicas();
      assertThat(!completed || listed.equals(List.of(created))).as("listed %s", listed).isTrue();
      assertThat(directory.openReplica(created, Runnable::run, fixture).getRecoveredLog().hardState())
          .as("the state of a replica that was created, or that the directory never had").isEqualTo(HardState.FOUNDING);
      RecoveredLog older = fixture.restartProcess();
      boolean kept = listed.contains(StorageFixture.DESCRIPTOR);
      assertThat(older.tail().getIndex()).isEqualTo(kept ? entries.size() : 0);
      assertThat(older.hardState().lost()).isEqualTo(!kept);
      listedCounts.add(listed.size());
      completedCount += completed ? 1 : 0;
    }
    assertThat(listedCounts).as("a deletion never precedes the earlier creation").containsOnly(1, 2);
    assertThat(completedCount).as("runs without a crash").isPositive();
  }

  private static StorageFixture createFixture(long seed, boolean sharesFlushes) throws IOException {
    StorageFixture fixture = sharesFlushes ? StorageFixture.createWithSharedFlush(seed) : new StorageFixture(seed);
    if (Math.floorMod(seed, 5) == 3) {
      fixture.writesAsynchronously = true;
      fixture.restartProcess();
    }
    return fixture;
  }

  private static void crashRandomly(StorageFixture fixture, RandomGenerator random) {
    if (random.nextBoolean()) {
      fixture.disk.losePower();
    } else {
      fixture.disk.killProcess();
    }
  }
}
