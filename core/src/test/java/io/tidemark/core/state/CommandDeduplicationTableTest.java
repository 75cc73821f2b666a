package io.tidemark.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommandDeduplicationTableTest {
  private static final int CAPACITY = 512;

  @Test
  void keepsExactlyItsNewestAnswersAcrossTransfers() {
    var table = new CommandDeduplicationTable(CAPACITY);
    for (long token = 1; token <= 3 * CAPACITY; token++) {
      table.cacheResponse(token, createResponse(token), 10 * token);
      if (token % 101 == 0) {
        var image = table.createImage();
        table = new CommandDeduplicationTable(CAPACITY);
        table.restoreImage(image);
      }
      long oldestToken = Math.max(1, token - CAPACITY + 1);
      assertThat(table.findCachedResponse(oldestToken, 1)).contains(createResponse(oldestToken));
      assertThat(table.containsToken(oldestToken - 1)).isFalse();
      assertThat(table.createImage().forgottenIndex()).isEqualTo(10 * (oldestToken - 1));
      assertThat(table.createImage().answers()).extracting(CommandDeduplicationTable.Answer::token)
          .isEqualTo(LongStream.rangeClosed(oldestToken, token).boxed().toList());
    }
    assertThat(table.findCachedResponse(1, 1)).containsInstanceOf(Failure.class);
    assertThat(table.getHeapBytes()).isLessThan(20 << 10);
  }

  private static Response createResponse(long token) {
    return new Response.Offsets(token, 1000 * token);
  }
}
