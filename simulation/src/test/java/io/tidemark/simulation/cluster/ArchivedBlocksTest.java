package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchivedBlocksTest extends ArchiveScenario {
  @Test
  void rangesJoinFromTheArchiveToTheDisk() {
    startWithLog(5);
    appendAndArchive("record", 40);
    assertThat(findState().orElseThrow().getLocalFloor().offset()).isGreaterThan(30);
    var stream = new CheckedBlockStream(cluster.client, cluster.getNode(2), log.logId(), "");
    long endPosition = awaitResult(stream.getOpened()).endPosition().orElseThrow();

    List<BlockPart> parts = new ArrayList<>();
    for (long position = 0; position < endPosition; position += 47_000) {
      CheckedBlockStream.Fetch fetch = stream.fetchBlocks(position, Math.min(endPosition, position + 47_000), 0);
      assertThat(awaitResult(fetch.result)).isNull();
      parts.addAll(fetch.parts);
    }
    CheckedBlockStream.Fetch atOffset = stream.fetchBlocks(FetchBlocks.AT_OFFSET, 0, 17);

    assertThat(parts.getFirst().firstOffset()).isZero();
    for (int index = 1; index < parts.size(); index++) {
      assertThat(parts.get(index).firstOffset()).isEqualTo(parts.get(index - 1).endOffset());
    }
    assertThat(parts.getLast().endOffset()).isEqualTo(40);
    assertThat(awaitResult(atOffset.result)).isNull();
    assertThat(atOffset.parts.getFirst().firstOffset()).isEqualTo(17);
  }

  @Test
  void findsTheBlockOfEveryOffsetInArchivedObjectsOfManyEntries() {
    startWithLog(3);
    commitCommand(log, new PolicyCommand.UpdateSettings(Map.of("segment-bytes", "1MiB", "archive-interval", "10s")));
    for (int index = 0; index < 120; index++) {
      appendValue(log, "x".repeat(20_000));
    }
    cluster.runUntil("the local cut", () -> findState().orElseThrow().getLocalFloor().offset() >= 50);
    var stream = new CheckedBlockStream(cluster.client, cluster.getNode(2), log.logId(), "");

    for (long offset = 0; offset < 50; offset++) {
      CheckedBlockStream.Fetch fetch = stream.fetchBlocks(FetchBlocks.AT_OFFSET, 0, offset);
      assertThat(awaitResult(fetch.result)).isNull();
      assertThat(fetch.parts.getFirst().firstOffset()).isEqualTo(offset);
      assertThat(fetch.parts.getFirst().endOffset()).isGreaterThan(offset);
    }
  }
}
