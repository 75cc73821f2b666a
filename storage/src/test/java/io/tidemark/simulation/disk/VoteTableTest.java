package io.tidemark.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.HardState;
import io.tidemark.protocol.model.LogPosition;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
class VoteTableTest {
  private static final HardState VOTED = new HardState(9, true, false);

  private final StorageFixture fixture = StorageFixture.createWithSharedFlush(1);

  VoteTableTest() throws IOException {
    fixture.store.saveHardState(VOTED);
    fixture.awaitCompletion(fixture.store::flush);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, (32 << 10) + 20})
  void keepsVoteWhenEitherCopyIsDamaged(int position) throws IOException {
    fixture.disk.flipBit(fixture.listFiles("votes").getFirst(), position);

    assertThat(fixture.restartHost().hardState()).isEqualTo(VOTED);
  }

  @Test
  void keepsVoteWhenTheReplicaIsOpenedAgainInTheSameProcess() throws IOException {
    assertThat(fixture.reopenReplica().hardState()).isEqualTo(VOTED);
    assertThat(fixture.restartHost().hardState()).isEqualTo(VOTED);
  }

  @Test
  void ignoresRowThatIsOlderThanTheReplicasOwnFile() throws IOException {
    HardState later = new HardState(10, false, false).withRollback(Optional.of(LogPosition.START));
    fixture.store.saveHardState(later);
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.restartHost().hardState()).isEqualTo(later);
  }

  @Test
  void neverGivesTheRowOfALostReplicaToItsReplacement() throws IOException {
    fixture.disk.delete(fixture.listFiles("hard-state").getFirst());
    assertThat(fixture.restartProcess().hardState()).isEqualTo(HardState.LOST);
    HardState rejoined = new HardState(3, false, false);
    fixture.store.saveHardState(rejoined);
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.restartHost().hardState()).isEqualTo(rejoined);
  }
}
