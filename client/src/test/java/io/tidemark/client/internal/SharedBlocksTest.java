package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.SharedBlocks.LogKey;
import io.tidemark.client.internal.SharedBlocks.Member;
import io.tidemark.client.internal.SharedBlocks.Step;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each record is one part of 1 MiB. */
class SharedBlocksTest {
  private static final int PART_BYTES = 1 << 20;
  private static final LogKey KEY = new LogKey("cluster", false, 1);

  private final SharedBlocks shared = new SharedBlocks();
  private final ByteBuf batches = Unpooled.buffer().writeZero(PART_BYTES);
  private final List<Member> members = new ArrayList<>();
  private int wakeUpCount;
  private final Member first = join(KEY);
  private final Member second = join(KEY);

  @AfterEach
  void verifyBuffersAreReleased() {
    members.forEach(Member::leave);
    assertThat(batches.refCnt()).isOne();
  }

  @Test
  void readerAheadWaitsForTheLastOneAndTakesItsParts() {
    fetchRecords(first, 0, 1);
    fetchRecords(second, 3, 4);
    assertThat(chooseStep(second, 4)).isEqualTo("wait");
    assertThat(chooseStep(first, 1)).isEqualTo("fetch");

    fetchRecords(first, 1, 5);

    assertThat(wakeUpCount).isOne();
    assertThat(chooseStep(second, 4)).isEqualTo("take 4");
  }

  @Test
  void readerFetchesItselfWhenItsSupplierIsBlockedOrLeaves() {
    fetchRecords(first, 0, 1);
    assertThat(chooseStep(second, 1)).isEqualTo("wait");
    first.setBlocked(true);
    assertThat(chooseStep(second, 1)).isEqualTo("fetch");
    first.setBlocked(false);
    assertThat(chooseStep(first, 1)).isEqualTo("wait");
    second.leave();

    assertThat(chooseStep(first, 1)).isEqualTo("fetch");
    assertThat(wakeUpCount).isEqualTo(2);
  }

  @Test
  void readerThatIsBehindTheCacheDelaysNoOther() {
    fetchRecords(first, 0, 40);
    assertThat(batches.refCnt()).isEqualTo(1 + 32);
    assertThat(chooseStep(second, 8)).isEqualTo("take 8");

    assertThat(chooseStep(second, 7)).isEqualTo("fetch");
    assertThat(chooseStep(first, 40)).isEqualTo("fetch");
  }

  @Test
  void takesOlderPartsOnlyOnceTheSupplierHasContinuedThemAfterTheJoin() {
    fetchRecords(first, 0, 5);
    Member late = join(KEY);
    assertThat(chooseStep(late, 2)).isEqualTo("fetch");

    fetchRecords(first, 5, 6);

    assertThat(chooseStep(late, 2)).isEqualTo("take 2");
  }

  @Test
  void sharesNothingAcrossLogsOrWithAClientThatRequiresTls() {
    Member ofOtherLog = join(new LogKey(KEY.cluster(), KEY.usesTls(), KEY.logId() + 1));
    Member withTls = join(new LogKey(KEY.cluster(), true, KEY.logId()));

    fetchRecords(first, 0, 5);

    assertThat(chooseStep(ofOtherLog, 2)).isEqualTo("fetch");
    assertThat(chooseStep(withTls, 2)).isEqualTo("fetch");
    assertThat(chooseStep(second, 2)).isEqualTo("take 2");
  }

  @Test
  void sharesNothingWithACopyOfTheClusterAtOtherAddresses() {
    try (var cluster = new ScriptedCluster()) {
      Member original = join(identifyLog(cluster, "original"));
      Member ofCopy = join(identifyLog(cluster, "copy"));
      Member ofOriginal = join(identifyLog(cluster, "original"));

      fetchRecords(original, 0, 5);

      assertThat(chooseStep(ofCopy, 2)).isEqualTo("fetch");
      assertThat(chooseStep(ofOriginal, 2)).isEqualTo("take 2");
    }
  }

  /** The node at {@code host} has the same cluster id and UUID as at any other. */
  private LogKey identifyLog(ScriptedCluster cluster, String host) {
    cluster.setHandshake(1, new Handshake.Accepted(1, "payments", "uuid-1", 1));
    AsyncClient client = cluster.connectClient(ClientOptions.DEFAULTS, List.of(new Address(host, 1)), shared);
    var ping = client.callAnyNode(new NodeRequest.Ping(), ScriptedCluster.TIMEOUT);
    cluster.takeRequests(0);
    assertThat(ping).isCompleted();
    return new LogKey(client.getContext().identifyClusterCopy(), false, 1);
  }

  private Member join(LogKey key) {
    Member member = shared.join(key, () -> wakeUpCount++);
    members.add(member);
    return member;
  }

  private void fetchRecords(Member member, long fromOffset, long toOffset) {
    for (long offset = fromOffset; offset < toOffset; offset++) {
      member.addPart(new BlockPart(offset * PART_BYTES, (offset + 1) * PART_BYTES, offset, offset + 1, 1, 1, false, 0),
          batches);
    }
  }

  private static String chooseStep(Member member, long offset) {
    Step step = member.chooseStep(offset, offset * PART_BYTES);
    if (step.next() == null) {
      return step.supplierPosition() == Step.FETCH ? "fetch" : "wait";
    }
    step.next().batches().release();
    return "take " + step.next().part().firstOffset();
  }
}
