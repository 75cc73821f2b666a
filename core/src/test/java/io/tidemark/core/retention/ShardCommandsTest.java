package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardCommandsTest {
  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();
  private final Preconditions preconditions = new Preconditions(Preconditions.Image.EMPTY);

  @BeforeEach
  void registerTwoShards() {
    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.V3));
    log.appendUnplanned(100);
    applyCommand(createRegistration("indexer", 0, 2));
  }

  @Test
  void opensAShardOnlyWithItsRegisteredFilter() {
    long oldEpoch = openShard(0, 2).epoch();
    applyCommand(new ConsumerCommand.UnregisterConsumer("indexer"));
    applyCommand(createRegistration("indexer", 0, 1));

    assertFailure(ErrorCode.CONSUMER_FENCED, applyCommand(new ConsumerCommand.Checkpoint("indexer:0", oldEpoch, 100)));
    assertFailure(ErrorCode.CONDITION_FAILED, applyCommand(createOpenCommand(0, 2)));
    assertFailure(ErrorCode.CONDITION_FAILED, applyCommand(new ConsumerCommand.OpenConsumer("indexer:0")));
    assertThat(openShard(0, 1).checkpointOffset()).isZero();
  }

  @Test
  void shardStaysOpenedAfterAnOperatorsCheckpointAndANewRegistration() {
    openShard(0, 2);
    applyCommand(new ConsumerCommand.Checkpoint("indexer:0", ConsumerCommand.Checkpoint.ANY_EPOCH, 50));

    assertThat(ShardHolders.isUnopened(log.state, "indexer", 0, 2)).isFalse();
    assertThat(ShardHolders.isUnopened(log.state, "indexer", 1, 2)).isTrue();

    applyCommand(new ConsumerCommand.UnregisterConsumer("indexer"));
    applyCommand(createRegistration("indexer", 0, 2));
    assertThat(ShardHolders.isUnopened(log.state, "indexer", 0, 2)).isFalse();
  }

  @Test
  void rewindFencesAShardBelowItsOffsetAndKeepsItsCheckpoint() {
    applyCommand(new ConsumerCommand.Checkpoint("indexer:0", openShard(0, 2).epoch(), 100));
    long laggingEpoch = openShard(1, 2).epoch();
    applyCommand(new ConsumerCommand.Checkpoint("indexer:1", laggingEpoch, 20));
    var rewind = new ConsumerCommand.RewindConsumer("indexer", 50);
    assertThat(checkCommand(rewind)).contains(ErrorCode.UNSUPPORTED_VERSION);

    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.V4));
    assertThat(checkCommand(rewind)).isEmpty();
    applyCommand(rewind);

    assertFailure(ErrorCode.CONSUMER_FENCED,
        applyCommand(new ConsumerCommand.Checkpoint("indexer:1", laggingEpoch, 100)));
    assertThat(listConsumers()).extracting(ConsumerInfo::checkpointOffset).containsExactly(50L, 20L);
    assertFailure(ErrorCode.INVALID_ARGUMENT, applyCommand(new ConsumerCommand.RewindConsumer("indexer", 51)));
  }

  @Test
  void shardsAwaitNoResumptionOfKafkaCommits() {
    applyCommand(new ConsumerCommand.UnregisterConsumer("indexer"));
    applyCommand(createRegistration("indexer", 50, 2));
    applyCommand(new ConsumerCommand.RewindConsumer("indexer", 0));

    assertThat(listConsumers()).hasSize(2).noneMatch(ConsumerInfo::awaitsResume);
  }

  @Test
  void readBelowTheFloorNamesASnapshotIfOnlyShardsHaveOne() {
    var unclaimed = new RetentionFixture(Map.of());
    unclaimed.applyLeaderCommand(unclaimed.state.createFormatCommand(FormatVersion.V4));
    unclaimed.appendUnplanned(100);
    unclaimed.publishExternal(90, "index.1-of-2");
    unclaimed.publishExternal(40, "index.0-of-2");
    unclaimed.trimLog();

    MissingRange range = unclaimed.state.checkRead(0, "").flatMap(Failure::missingRange).orElseThrow();

    assertThat(range.snapshot()).map(SnapshotInfo::offset).contains(40L);
    assertThat(range.kindMatches()).isFalse();
  }

  @Test
  void acceptsAKindWithTheSuffixOfAFilterOnlyForAConsumerWithThatFilter() {
    RecordFilter filter = RecordFilter.ALL.withKey(new byte[]{1});
    var publish = new SnapshotCommand.PublishExternalSnapshot(0, filter.qualifySnapshotKind("sums"), "s3://a/b", 1, "");
    applyCommand(new PolicyCommand.UpdateSettings(Map.of("snapshot-policy", "required")));
    assertThat(checkCommand(publish)).contains(ErrorCode.INVALID_ARGUMENT);

    applyCommand(new ConsumerCommand.RegisterConsumer("sums", 0, false, "sums", "", Optional.empty(), filter, 0));
    assertThat(checkCommand(publish)).isEmpty();
  }

  private Optional<ErrorCode> checkCommand(Command command) {
    return log.state.checkCommand(log.segments, log.tail.bytePosition(), command).map(Failure::code);
  }

  @Test
  void snapshotOfOneShardPermitsNoCutBeyondThoseOfTheOthers() {
    var unclaimed = new RetentionFixture(Map.of());
    unclaimed.applyLeaderCommand(unclaimed.state.createFormatCommand(FormatVersion.V3));
    unclaimed.appendUnplanned(100);

    unclaimed.publishExternal(90, "index.1-of-2");
    unclaimed.publishExternal(80, "other.0-of-2");
    assertThat(unclaimed.trimLog()).isZero();

    unclaimed.publishExternal(40, "index.0-of-2");
    assertThat(unclaimed.trimLog()).isEqualTo(40);
    assertThat(findStartSnapshot(unclaimed)).as("no snapshot restores a reader of all keys").isEmpty();
  }

  @Test
  void snapshotOfAFilteredConsumerPermitsNoCut() {
    var unclaimed = new RetentionFixture(Map.of());
    unclaimed.applyLeaderCommand(unclaimed.state.createFormatCommand(FormatVersion.V3));
    unclaimed.appendUnplanned(100);

    unclaimed.publishExternal(30, "ledger");
    unclaimed.publishExternal(90, "refunds.0123456789abcdef");
    unclaimed.publishExternal(90, "refunds.0123456789abcdef.0-of-1");

    assertThat(unclaimed.trimLog()).isEqualTo(30);
    assertThat(findStartSnapshot(unclaimed)).map(SnapshotInfo::kind).contains("ledger");
  }

  private static Optional<SnapshotInfo> findStartSnapshot(RetentionFixture fixture) {
    return ((ConsumerResponse.StartPoint) fixture.state.findStart("", fixture.getExtent())).snapshot();
  }

  @Test
  void qualifiesTheKindOfAShardThatIsRegisteredOrOpenedByItsOwnName() {
    applyCommand(new ConsumerCommand.EvictConsumer("indexer", "test"));
    applyCommand(new ConsumerCommand.RegisterConsumer("indexer:0", 0, false, "index", ""));
    applyCommand(new ConsumerCommand.RegisterConsumer("indexer:1", 0, false, "index.1-of-2", ""));
    assertThat(listConsumers()).extracting(ConsumerInfo::snapshotKind).containsExactly("index.0-of-2", "index.1-of-2");

    applyCommand(new ConsumerCommand.OpenConsumer("indexer:0",
        Optional.of(new ConsumerCommand.ConsumerOptions(false, "terms", "", Optional.empty())),
        RecordFilter.ALL.withShard(0, 2)));
    assertThat(listConsumers().getFirst().snapshotKind()).isEqualTo("terms.0-of-2");
  }

  @Test
  void refusesATokenFromBeforeTheOpeningOfAnyShard() {
    long staleEpoch = findStart("indexer:0").readEpoch();
    openShard(1, 2);

    assertFailure(ErrorCode.CONSUMER_FENCED,
        applyCommand(new ConsumerCommand.EvictConsumer("indexer", "x"), staleEpoch));
    assertFailure(ErrorCode.CONSUMER_FENCED,
        applyCommand(new ConsumerCommand.UnregisterConsumer("indexer"), staleEpoch));
    assertThat(listConsumers()).extracting(ConsumerInfo::state)
        .containsExactly(ConsumerInfo.State.REGISTERED, ConsumerInfo.State.REGISTERED);

    applyCommand(new ConsumerCommand.EvictConsumer("indexer", "x"), findStart("indexer").readEpoch());
    assertFailure(ErrorCode.CONSUMER_FENCED,
        applyCommand(createRegistration("indexer", LogRequest.FROM_END, 2), staleEpoch));
    applyCommand(new ConsumerCommand.UnregisterConsumer("indexer"), findStart("indexer").readEpoch());
    assertThat(listConsumers()).isEmpty();
  }

  @Test
  void describesAndEvictsAllShardsByTheConsumersName() {
    log.registerConsumer("audit", 90, false, "");
    applyCommand(new ConsumerCommand.Checkpoint("indexer:0", openShard(0, 2).epoch(), 60));
    applyCommand(new ConsumerCommand.Checkpoint("indexer:1", openShard(1, 2).epoch(), 40));
    assertThat(findStart("indexer").consumer().orElseThrow())
        .extracting(ConsumerInfo::name, ConsumerInfo::checkpointOffset, ConsumerInfo::snapshotKind)
        .containsExactly("indexer", 40L, "index");

    var preview = (Response.Eviction) log.createExplainer(0).previewEviction("indexer");
    var eviction = (Response.Eviction) applyCommand(new ConsumerCommand.EvictConsumer("indexer", "test"));

    assertThat(List.of(preview, eviction)).extracting(Response.Eviction::safeLimitOffset).containsExactly(90L, 90L);
    assertThat(eviction.releasedBytes()).isPositive();
    assertThat(eviction.consumer()).extracting(ConsumerInfo::name, ConsumerInfo::state)
        .containsExactly("indexer", ConsumerInfo.State.EVICTED);
  }

  @Test
  void registersAnEvictedShardOnlyWithTheOptionsOfTheOthers() {
    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.V4));
    applyCommand(new ConsumerCommand.EvictConsumer("indexer:1", "test"));

    assertFailure(ErrorCode.INVALID_ARGUMENT, applyCommand(
        new ConsumerCommand.RegisterConsumer("indexer", 0, true, "index", "", Optional.empty(), RecordFilter.ALL, 2)));
    assertFailure(ErrorCode.INVALID_ARGUMENT, applyCommand(
        new ConsumerCommand.RegisterConsumer("indexer", 0, false, "other", "", Optional.empty(), RecordFilter.ALL, 2)));
    assertThat(applyCommand(createRegistration("indexer", 0, 2))).isInstanceOf(ConsumerResponse.ConsumerResult.class);
  }

  private static Command createRegistration(String name, long fromOffset, int shardCount) {
    return new ConsumerCommand.RegisterConsumer(name, fromOffset, false, "index", "", Optional.empty(),
        RecordFilter.ALL, shardCount);
  }

  private static Command createOpenCommand(int index, int shardCount) {
    return new ConsumerCommand.OpenConsumer("indexer:" + index, Optional.empty(),
        RecordFilter.ALL.withShard(index, shardCount));
  }

  private ConsumerInfo openShard(int index, int shardCount) {
    return ((ConsumerResponse.ConsumerResult) applyCommand(createOpenCommand(index, shardCount))).consumer();
  }

  private ConsumerResponse.StartPoint findStart(String name) {
    return (ConsumerResponse.StartPoint) log.state.findStart(name, log.getExtent());
  }

  private List<ConsumerInfo> listConsumers() {
    return log.createExplainer(0).listConsumers();
  }

  private Response applyCommand(Command command) {
    return applyRequest(new LogRequest.Control(1, 0, "tester", command));
  }

  private Response applyCommand(Command command, long consumerEpoch) {
    return applyRequest(new LogRequest.Control(1, 0, "tester", command)
        .withPrecondition(Optional.of(new Precondition(0, consumerEpoch, Optional.empty(), false))));
  }

  private Response applyRequest(LogRequest.Control request) {
    return preconditions.applyCommand(log.state, log.appendEntry(EntryType.CLIENT_COMMAND, 0, 40), request);
  }

  private static void assertFailure(ErrorCode expectedCode, Response response) {
    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }
}
