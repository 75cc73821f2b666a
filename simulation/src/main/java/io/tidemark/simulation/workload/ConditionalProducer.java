package io.tidemark.simulation.workload;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.AtomicAppend;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.invariant.RarePath;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Races with others of its kind for a few keys, in atomic appends whose conditions name recent offsets. */
final class ConditionalProducer extends Actor {
  private static final int KEY_COUNT = 12;

  ConditionalProducer(WorkloadContext context) {
    super(context);
  }

  @Override
  void start() {
    if (context.getCommittedLog().getRetention().formatVersion() < FormatVersion.V3) {
      scheduleStep(this::start);
      return;
    }
    Map<String, String> settings = Map.of("key-conditions", Boolean.toString(random.drawChance(0.9)));
    continueAfter(commitCommand(new PolicyCommand.UpdateSettings(settings)),
        _ -> continueAfter(client.openSession(context.log(), ""), session -> appendBurst(session.getAsyncSession())));
  }

  private void appendBurst(AsyncSession session) {
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      long readOffset = Math.max(0, context.getCommittedLog().getCommitOffset() + 1 - random.drawLogUniform(1, 200));
      List<String> keys =
          IntStream.range(0, random.nextInt(1, 4)).mapToObj(_ -> "key-" + random.nextInt(KEY_COUNT)).toList();
      long keyOffset = random.drawChance(0.8) ? readOffset : BatchCondition.NO_OFFSET;
      AtomicAppend append = AtomicAppends.createAppend(random.nextLong(), keys,
          random.drawChance(0.15) ? readOffset : BatchCondition.NO_OFFSET, keyOffset);
      client.handleOutcome(session.appendAll(append), _ -> {}, failure -> checkFailure(failure, keyOffset));
    }
    continueAfter(session.flush(),
        _ -> scheduleStep(random.drawChance(0.02) ? this::start : () -> appendBurst(session)));
  }

  private void checkFailure(TidemarkException failure, long keyOffset) {
    if (failure.getCode() == ErrorCode.CONDITION_FAILED) {
      context.cluster().getCoverage().recordEvent(RarePath.CONDITION_FAILED);
    }
    if (failure.getCode() == ErrorCode.CONDITION_TOO_OLD
        && keyOffset >= context.getCommittedLog().getRetention().getLocalFloorOffset()) {
      throw new InvariantViolation("ConditionsHold", "the leader did not load readable keys: " + failure, null);
    }
  }
}
