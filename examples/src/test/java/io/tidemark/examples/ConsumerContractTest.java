package io.tidemark.examples;

import static io.tidemark.examples.ConsumerVariant.CONSUMER_NAME;
import static io.tidemark.examples.ConsumerVariant.MATCHING_PREFIX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.client.ConsumerEvictedException;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.ReadOptions;
import io.tidemark.examples.ConsumerVariant.Delivery;
import io.tidemark.examples.ConsumerVariant.ReaderType;
import io.tidemark.examples.ConsumerVariant.Shape;
import io.tidemark.examples.ConsumerVariant.Source;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.model.ConsumerInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * What holds for a plain consumer holds with partitions, filters and shards, for projections, through each interface
 * and from each source. Each test runs all {@linkplain ConsumerVariant variants} at once, because most of its time is
 * that of a lease.
 */
@Tag("long")
@ParameterizedClass
@EnumSource(ConsumerContractTest.SourceType.class)
class ConsumerContractTest {
  enum SourceType {
    DISKS, ARCHIVE, PROXY
  }

  private static final int RECORD_COUNT = 20;

  private static TestCluster cluster;
  private static Source source;
  private static int logCount;
  @TempDir
  private static Path archiveDirectory;

  private final SourceType sourceType;
  private final List<ConsumerVariant> variants = new ArrayList<>();

  ConsumerContractTest(SourceType sourceType) {
    this.sourceType = sourceType;
  }

  @BeforeParameterizedClassInvocation
  static void startCluster(SourceType sourceType) throws IOException {
    String archiveUri = archiveDirectory.toUri().toString();
    cluster = new TestCluster(3, Map.of("archive-roots", archiveUri), sourceType == SourceType.PROXY ? 1 : 0);
    source = new Source(sourceType == SourceType.ARCHIVE ? Optional.of(archiveUri) : Optional.empty(),
        sourceType == SourceType.PROXY ? Optional.of(cluster.getProxyAddress()) : Optional.empty());
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void stopInstances() {
    variants.forEach(ConsumerVariant::close);
  }

  @Test
  void checkpointsTheRecordsThatTheFilterSkips() throws Exception {
    startVariants(Shape::isFiltered, 1);

    variants.forEach(variant -> variant.appendRecords("us", "skipped", RECORD_COUNT));

    waitUntil("the checkpoint", variant -> variant.hasCheckpoint(2 * RECORD_COUNT));
    assertThat(variants).allSatisfy(variant -> assertThat(variant.getDeliveries()).extracting(Delivery::value)
        .containsOnly("first"));
  }

  @Test
  void failsOrRepeatsTheRecordsAfterARewind() throws Exception {
    startVariants(shape -> shape.type() != ReaderType.PROJECTION, 1);

    for (ConsumerVariant variant : variants) {
      variant.getDeliveries().clear();
      variant.listPartitionNames().forEach(name -> cluster.admin.rewindConsumer(name, CONSUMER_NAME, 5));
      // An opened consumer learns of it from its next checkpoint, and a joined one on an idle log too.
      if (variant.shape.type() == ReaderType.OPENED) {
        variant.appendRecords(MATCHING_PREFIX, "second", 1);
      }
    }

    waitUntil("the fence or the repetition", variant -> variant.getFailureCodes().contains(ErrorCode.CONSUMER_FENCED)
        ? variant.hasCheckpoint(5)
        : hasDelivered(variant, 5, RECORD_COUNT));
  }

  @Test
  void checkpointsNoUnreadRecordAfterTheFilterIsRemoved() throws Exception {
    startVariants(Shape::isFiltered, 1);

    for (ConsumerVariant variant : variants) {
      cluster.admin.unregisterConsumer(variant.logName, CONSUMER_NAME);
      variant.registerConsumer(false);
      variant.appendRecords("us", "second", RECORD_COUNT);
    }

    waitUntil("the failure or the checkpoint",
        variant -> variant.hasEnded() || variant.hasCheckpoint(2 * RECORD_COUNT));
    assertThat(variants).allMatch(variant -> variant.hasCheckpoint(0) || hasDelivered(variant, 0, 2 * RECORD_COUNT));
  }

  @Test
  void reportsAnEvictionAndKeepsIt() throws Exception {
    startVariants(shape -> true, 2);
    // A projection that starts after an eviction registers again.
    waitUntil("the start of all instances", ConsumerVariant::hasStartedProjections);

    for (ConsumerVariant variant : variants) {
      variant.listPartitionNames().forEach(name -> cluster.admin.evictConsumer(name, CONSUMER_NAME, "test"));
      variant.appendRecords(MATCHING_PREFIX, "second", RECORD_COUNT);
    }

    waitUntil("the end of all instances", ConsumerVariant::hasEnded);
    assertThat(variants).allSatisfy(variant -> {
      assertThat(variant.getFailureCodes()).containsOnly(ErrorCode.CONSUMER_EVICTED);
      assertThat(variant.listConsumers()).extracting(ConsumerInfo::state).containsOnly(ConsumerInfo.State.EVICTED);
      assertThatThrownBy(
          () -> cluster.readValues(variant.listPartitionNames().get(0), ReadOptions.fromCheckpoint(CONSUMER_NAME)))
          .isInstanceOf(ConsumerEvictedException.class);
    });
  }

  @Test
  void holderOfAFullLogStarts() throws Exception {
    assumeTrue(sourceType != SourceType.ARCHIVE, "no consumer fills a log that has an archive");
    createVariants(shape -> shape.partitionCount() == 0 && shape.shardCount() == 2 && !shape.isFiltered());
    String value = "x".repeat(10_000);
    for (ConsumerVariant variant : variants) {
      // Shard 1 is far ahead, so opening it frees no space.
      variant.appendRecords(MATCHING_PREFIX, value, 200);
      long offset = cluster.admin.getOffsets(variant.logName).endOffset();
      cluster.client.getSnapshots().publishSnapshot(variant.logName, offset, "sums.1-of-2", new byte[1]);
      cluster.admin.checkpointConsumer(variant.logName, CONSUMER_NAME + ":1", offset);
      assertThatThrownBy(() -> variant.appendRecords(MATCHING_PREFIX, value, 400))
          .hasMessageContaining("refuses appends");
      assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(index -> cluster.admin.registerConsumer(variant.logName,
          new ConsumerRegistration("filler-" + index, offset, true, "", "x".repeat(2000)))))
          .hasMessageContaining("accepts only commands that can free space");
      variant.startInstance();
    }

    waitUntil("the cut", variant -> variant.hasEnded() || cluster.admin.getOffsets(variant.logName).floorOffset() > 0);
    assertThat(variants).allSatisfy(variant -> assertThat(variant.getFailureCodes()).isEmpty());
  }

  @Test
  void reportsARestoreThatOutlastsTheLease(@TempDir Path backupDirectory) throws Exception {
    createVariants(shape -> true);
    cluster.backUpDisks(backupDirectory);
    variants.forEach(variant -> variant.appendRecords(MATCHING_PREFIX, "discarded", RECORD_COUNT));
    variants.forEach(ConsumerVariant::startInstance);
    waitUntil("the checkpoint", variant -> variant.hasCheckpoint(2 * RECORD_COUNT));

    cluster.restoreDisks(backupDirectory, Limits.SHARD_LEASE);
    variants.forEach(variant -> variant.appendRecords(MATCHING_PREFIX, "new", 2 * RECORD_COUNT));

    waitUntil("the failure or the checkpoint",
        variant -> variant.hasEnded() || variant.hasCheckpoint(3 * RECORD_COUNT));
    assertThat(variants).allSatisfy(variant -> {
      assertThat(variant.getFailureCodes()).containsExactly(ErrorCode.HISTORY_DIVERGED);
      assertThat(variant.getDeliveries()).extracting(Delivery::value).doesNotContain("new");
    });
  }

  private void createVariants(Predicate<Shape> isSelected) throws Exception {
    ConsumerVariant.streamShapes().filter(isSelected)
        .forEach(shape -> variants.add(new ConsumerVariant(cluster, source, "variant-" + ++logCount, shape)));
    variants.forEach(variant -> variant.appendRecords(MATCHING_PREFIX, "first", RECORD_COUNT));
    if (sourceType == SourceType.ARCHIVE) {
      waitUntil("the deletion of archived records from the disks", ConsumerVariant::hasLeftDisks);
    }
  }

  /** Returns once each has checkpointed its first records. Only instances that join can be several. */
  private void startVariants(Predicate<Shape> isSelected, int instanceCount) throws Exception {
    createVariants(isSelected);
    for (ConsumerVariant variant : variants) {
      boolean isShared = variant.shape.type() == ReaderType.JOINED || variant.shape.shardCount() > 0;
      for (int index = 0; index < (isShared ? instanceCount : 1); index++) {
        variant.startInstance();
      }
    }
    waitUntil("the first checkpoint", variant -> variant.hasCheckpoint(RECORD_COUNT));
  }

  private void waitUntil(String description, Predicate<ConsumerVariant> condition) throws Exception {
    for (ConsumerVariant variant : variants) {
      TestCluster.waitUntil(description + " of " + variant, () -> condition.test(variant));
    }
  }

  private static boolean hasDelivered(ConsumerVariant variant, long fromOffset, long toOffset) {
    return LongStream.range(fromOffset, toOffset).allMatch(offset -> variant.getDeliveries().stream()
        .filter(delivery -> delivery.offset() == offset).map(Delivery::partition).distinct()
        .count() == variant.listPartitionNames().size());
  }
}
