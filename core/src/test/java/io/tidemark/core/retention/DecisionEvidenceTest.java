package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.RecordFilter;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecisionEvidenceTest {
  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();
  private final Preconditions preconditions = new Preconditions(Preconditions.Image.EMPTY);

  DecisionEvidenceTest() {
    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.CURRENT));
    log.appendUnplanned(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void seriesOfRemovalsGivesTheSameStateAsSingleOnes(long seed) {
    Random random = new Random(seed);
    List<String> names = IntStream.range(0, 30).mapToObj(index -> "consumer-" + index).toList();
    for (int offset = 10; offset <= 100; offset += 10) {
      log.publishExternal(offset, "kind-" + random.nextInt(4));
    }
    names.forEach(name -> log.registerConsumer(name, 10 * random.nextInt(10), random.nextBoolean(),
        random.nextBoolean() ? "" : "kind-" + random.nextInt(12)));
    List<Command.RetentionCommand> commands = names.stream().<Command.RetentionCommand>map(name -> random.nextBoolean()
        ? new ConsumerCommand.EvictConsumer(name, "test") : new ConsumerCommand.UnregisterConsumer(name)).toList();
    RetentionState copy = RetentionState.decode(log.descriptor, log.state.captureState().get());
    EntryHeader entry = log.appendEntry(EntryType.CLIENT_COMMAND, 0, 40);

    commands.forEach(command -> copy.applyCommand(entry, "tester", command));
    log.state.getData()
        .runRemovals(() -> commands.forEach(command -> log.state.applyCommand(entry, "tester", command)));

    assertThat(log.state.getDecisions().getNextDecisionId()).isGreaterThan(20);
    assertThat(log.state.captureState().get()).isEqualTo(copy.captureState().get());
  }

  /** Allocation measures the work independently of the machine. Visiting all consumers per shard took gigabytes. */
  @Test
  void removesShardsWithoutVisitingAllConsumersForEach() {
    for (int index = 0; index < 4; index++) {
      applyCommand(new ConsumerCommand.RegisterConsumer("group-" + index, 0, true, "", "", Optional.empty(),
          RecordFilter.ALL, RecordFilter.MAX_SHARD_COUNT, false));
    }
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    applyCommand(new ConsumerCommand.EvictConsumer("group-0", "test"));
    applyCommand(new ConsumerCommand.UnregisterConsumer("group-1"));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(100L << 20);
  }

  private void applyCommand(Command command) {
    Response response = preconditions.applyCommand(log.state, log.appendEntry(EntryType.CLIENT_COMMAND, 0, 40),
        new LogRequest.Control(1, 0, "tester", command));
    assertThat(response).isNotInstanceOf(Failure.class);
  }
}
