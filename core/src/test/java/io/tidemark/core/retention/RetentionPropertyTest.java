package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import io.tidemark.protocol.model.MissingRange;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RetentionPropertyTest {
  private static final List<String> KINDS = List.of("", "", "ledger", "search");

  /** The second log is decoded from its checkpoint before every step, as a replica that keeps restarting would be. */
  @Property(tries = 100, seed = "1")
  @net.jqwik.api.Tag("long")
  void randomHistoriesKeepEveryRetentionPromiseOnEveryReplica(@ForAll long seed, @ForAll boolean positionPolicy) {
    checkHistory(seed, Map.of("snapshot-policy", positionPolicy ? "position" : "required"));
  }

  /**
   * With segments of 64 KiB, the decision that ends a refusal fills a page, whose bytes take the room of the
   * waiting batch. Its first retry is therefore answered with OVERLOADED, and its second with DISK_FULL.
   */
  @Example
  void refusesAgainWhenPageTakesTheFreedSpace() {
    checkHistory(-9123976716809444800L, Map.of("snapshot-policy", "position", "segment-bytes", "64KiB"));
  }

  private static void checkHistory(long seed, Map<String, String> settings) {
    RetentionFixture log = new RetentionFixture(settings);
    RetentionFixture restarted = new RetentionFixture(settings);
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 200; step++) {
      long previousFloor = log.getFloorOffset();
      long stepSeed = random.nextLong();
      byte[] previousState = restarted.state.captureState().get();
      restarted.state = RetentionState.decode(restarted.descriptor, previousState);
      Supplier<byte[]> previousEncoder = log.state.captureState();
      runStep(log, new SplittableRandom(stepSeed));
      assertThat(previousEncoder.get()).isEqualTo(previousState);
      runStep(restarted, new SplittableRandom(stepSeed));
      assertThat(restarted.state.captureState().get()).isEqualTo(log.state.captureState().get());
      assertThat(log.getFloorOffset()).isBetween(previousFloor, log.tail.getEndOffset());
      checkPromises(log);
    }
    assertThat(DecisionChain.findDefect(log.listDecisions())).isEmpty();
    long coveredOffset = 0;
    for (Decision cut : log.listDecisions(Decision.Type.FLOOR_ADVANCE)) {
      assertThat(cut.previousFloorOffset()).isEqualTo(coveredOffset);
      assertThat(cut.snapshots()).isNotEmpty().allMatch(snapshot -> snapshot.offset() >= cut.floorOffset());
      coveredOffset = cut.floorOffset();
    }
    assertThat(coveredOffset).isEqualTo(log.getFloorOffset());
  }

  private static void checkPromises(RetentionFixture log) {
    long floorOffset = log.getFloorOffset();
    for (ConsumerInfo consumer : log.createExplainer(0).listConsumers()) {
      if (consumer.state() == ConsumerInfo.State.REGISTERED) {
        assertThat(consumer.checkpointOffset()).isGreaterThanOrEqualTo(floorOffset);
      } else {
        Decision decision = log.listDecisions().get((int) consumer.evictionDecisionId() - 1);
        assertThat(decision.type()).isEqualTo(Decision.Type.EVICTION);
        assertThat(decision.subject()).isEqualTo(consumer.name());
        if (decision.actor().equals(DecisionWriter.SYSTEM_ACTOR)) {
          assertThat(consumer.evictable()).isTrue();
          assertThat(consumer.checkpointOffset()).isLessThan(floorOffset);
        }
      }
    }
    if (floorOffset > 0) {
      MissingRange range = log.state.checkRead(floorOffset - 1, "").orElseThrow().missingRange().orElseThrow();
      assertThat(range.snapshot().orElseThrow().offset()).isGreaterThanOrEqualTo(floorOffset);
    }
  }

  private static void runStep(RetentionFixture log, SplittableRandom random) {
    String name = "consumer-" + random.nextInt(4);
    String kind = KINDS.get(random.nextInt(KINDS.size()));
    long offset = random.nextLong(log.getFloorOffset() - 5, log.tail.getEndOffset() + 5);
    switch (random.nextInt(16)) {
      case 0, 1 -> log.registerConsumer(name, offset, random.nextInt(4) > 0, kind);
      case 2, 3, 4 -> log.moveCheckpoint(name, offset);
      case 5 -> log.applyCommand(new ConsumerCommand.RewindConsumer(name, offset));
      case 6 -> log.applyCommand(
          random.nextBoolean() ? new ConsumerCommand.EvictConsumer(name, "test")
              : new ConsumerCommand.UnregisterConsumer(name));
      case 7, 8 -> log.publishExternal(offset, kind);
      case 9 -> log.publishStored(offset, kind, random.nextInt(200_000));
      case 10 -> log.applyCommand(new PolicyCommand.Trim(offset));
      default -> log.appendRecords(random.nextInt(800)).ifPresent(failure -> {
        assertThat(failure.code())
            .as(() -> log.createExplainer(0).explainRetention() + " after " + log.listDecisions().getLast())
            .isEqualTo(ErrorCode.DISK_FULL);
        assertThat(log.listDecisions(Decision.Type.REFUSAL_START))
            .hasSize(log.listDecisions(Decision.Type.REFUSAL_END).size() + 1);
        log.state.takeBlockedBytePosition();
      });
    }
  }
}
