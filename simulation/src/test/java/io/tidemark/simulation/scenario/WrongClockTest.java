package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClockTest extends Scenario {
  @Test
  void expiresTheTailCacheOfANodeWhoseClockIsBehind() {
    nodeE.shiftWallClock(Duration.ofMinutes(-10));
    producer.appendSegments(2);

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(nodeE.getResources().getReplicationMemory().getCachedBytes()).isLessThan(Producer.LARGE_VALUE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void datesEntriesByTheMajorityWhenTheLeadersClockSteps(int stepDays) {
    nodeA.shiftWallClock(Duration.ofDays(stepDays));
    cluster.runFor(Duration.ofSeconds(20));

    producer.appendRecord();

    assertLastEntryIsCurrent(nodeA);
  }

  @Test
  void datesEntriesByTheMajorityWhenANodeStartsWithAFutureClockAndLeads() {
    nodeE.kill();
    nodeE.shiftWallClock(Duration.ofDays(365));
    startNode(nodeE);
    cluster.runFor(Duration.ofMillis(500));

    transferLeadership(nodeE);

    assertLastEntryIsCurrent(nodeE);
  }

  @Test
  void datesEntriesByTheLastMajorityWhenTwoOfFourRunningNodesAreAhead() {
    nodeE.kill();
    nodeA.shiftWallClock(Duration.ofDays(365));
    nodeB.shiftWallClock(Duration.ofDays(365));
    cluster.runFor(Duration.ofSeconds(35));

    producer.appendRecord();

    assertLastEntryIsCurrent(cluster.awaitLeader(logId));
  }

  private void assertLastEntryIsCurrent(SimulatedNode leader) {
    assertThat(getRaft(leader).getTail().timeMillis())
        .isCloseTo(client.getAsyncClient().getEventLoop().getTimeMillis(), within(10_000L));
  }
}
