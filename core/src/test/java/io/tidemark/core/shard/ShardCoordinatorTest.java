package io.tidemark.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.LogRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardCoordinatorTest {
  private final ShardCoordinator coordinator = new ShardCoordinator();
  private long term = 1;
  private long termStartMillis;
  private long nowMillis;
  private long sequence;
  private boolean areShardsUnopened;

  @BeforeEach
  void assignAllShardsToInstance1() {
    assertThat(renewShards(1, 4)).isEmpty();
    nowMillis += 2000;
    assertThat(renewShards(1, 4)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void movesAShardOnlyAfterItsHolderHasReleasedIt() {
    assertThat(renewShards(2, 4)).isEmpty();
    assertThat(renewShards(1, 4, 0, 1, 2, 3)).containsExactly(0, 1);
    assertThat(renewShards(2, 4)).isEmpty();
    renewShards(1, 4, 0, 1);
    assertThat(renewShards(2, 4)).containsExactly(2, 3);
  }

  @Test
  void movesTheShardsOfASilentInstanceWhenItsLeaseExpires() {
    nowMillis += 6000;
    assertThat(renewShards(2, 4)).isEmpty();
    nowMillis++;
    assertThat(renewShards(2, 4)).containsExactly(0, 1, 2, 3);
    assertThat(renewShards(1, 4, 0, 1, 2, 3)).isEmpty();
  }

  @Test
  void letsTheHoldersReportToANewLeaderFirst() {
    term++;
    assertThat(renewShards(2, 4)).isEmpty();
    assertThat(renewShards(1, 4, 2, 3)).containsExactly(2, 3);
  }

  @Test
  void assignsAShardOfAnUnknownHolderOnlyAfterThePreviousLeadersLeases() {
    term++;
    termStartMillis = nowMillis;
    renewShards(2, 4);
    renewShards(3, 4, 1, 2, 3);
    nowMillis += 6000;
    renewShards(3, 4, 1, 2);
    assertThat(renewShards(2, 4)).as("the shard that its holder has released").containsExactly(3);
    nowMillis++;
    assertThat(renewShards(2, 4, 3)).containsExactly(0, 3);
  }

  @Test
  void assignsUnopenedShardsAtTheSecondRenewalUnlessAnEarlierLeaderMayHaveDoneSo() {
    areShardsUnopened = true;
    assertThat(renewShards(2, 2)).isEmpty();
    nowMillis += 400;
    assertThat(renewShards(2, 2)).containsExactly(0, 1);

    term++;
    termStartMillis = nowMillis;
    renewShards(3, 2);
    nowMillis += 400;
    assertThat(renewShards(3, 2)).isEmpty();
  }

  @Test
  void ignoresAnInstanceWithAnotherShardCount() {
    renewShards(2, 8);
    assertThat(renewShards(1, 4, 0, 1, 2, 3)).containsExactly(0, 1, 2, 3);
  }

  private List<Integer> renewShards(long instanceId, int shardCount, Integer... heldShards) {
    var request =
        new LogRequest.RenewShards(1, "indexer", instanceId, sequence++, shardCount, List.of(heldShards), false,
            List.of());
    return ((ConsumerResponse.ShardAssignment) coordinator.renewShards(request, term,
        TimeUnit.MILLISECONDS.toNanos(termStartMillis),
        TimeUnit.MILLISECONDS.toNanos(nowMillis), _ -> areShardsUnopened)).shards();
  }
}
