package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.fetchCommitted;
import static io.tidemark.kafka.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ConsumerRegistration;
import java.io.IOException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** aiokafka keeps its connection to a former coordinator, and commits on it again when that role returns. */
@ExtendWith(SharedCluster.class)
class ReturningReaderTest {
  private static final String GROUP = "returning";

  private TestCluster cluster;
  private String log;
  private WireClient first;
  private WireClient second;

  @BeforeEach
  void readTheCheckpointOfANewGroup(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(10);
    first = cluster.connectTo(1);
    second = cluster.connectTo(1);
    assertThat(fetchCommitted(first, GROUP, log).committedOffset()).isZero();
  }

  @AfterEach
  void disconnect() throws IOException {
    first.close();
    second.close();
  }

  @Test
  void acceptsAReaderThatHasRegisteredItsGroupOnAnotherConnection() {
    assertThat(commitOffset(second, GROUP, null, log, 2)).isEqualTo(Errors.NONE);
    assertThat(commitOffset(second, GROUP, null, log, 3)).isEqualTo(Errors.NONE);

    assertThat(commitOffset(first, GROUP, null, log, 4)).isEqualTo(Errors.NONE);
    assertThat(commitOffset(second, GROUP, null, log, 5)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesAReaderIfAnOperatorHasRegisteredItsGroup() {
    cluster.getAdmin().registerConsumer(log, ConsumerRegistration.fromOffset(GROUP, 2));
    assertThat(commitOffset(second, GROUP, null, log, 3)).isEqualTo(Errors.NONE);

    assertThat(commitOffset(first, GROUP, null, log, 4)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void refusesAReaderIfAnOperatorHasMovedItsGroupAfterTheRegistration() {
    assertThat(commitOffset(second, GROUP, null, log, 2)).isEqualTo(Errors.NONE);
    cluster.getAdmin().checkpointConsumer(log, GROUP, 5);
    fetchCommitted(second, GROUP, log);
    assertThat(commitOffset(second, GROUP, null, log, 6)).isEqualTo(Errors.NONE);

    assertThat(commitOffset(first, GROUP, null, log, 7)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  /** A known issue: a reader that another one has replaced by a backward commit sends the same. */
  @Test
  void expectedToFailAcceptsAReaderThatHasCommittedBackwardOnAnotherConnection() {
    assertThat(commitOffset(first, GROUP, null, log, 5)).isEqualTo(Errors.NONE);
    fetchCommitted(second, GROUP, log);
    waitUntil(() -> commitOffset(second, GROUP, null, log, 2) == Errors.NONE);

    assertThat(commitOffset(first, GROUP, null, log, 3)).isEqualTo(Errors.POLICY_VIOLATION);
  }
}
