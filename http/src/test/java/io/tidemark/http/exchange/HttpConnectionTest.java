package io.tidemark.http.exchange;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HttpConnectionTest {
  @Test
  @Timeout(30)
  void doesNotWaitAgainForABodyThatHasEnded() {
    var connection = new HttpConnection(new EmbeddedChannel(), _ -> {}, Duration.ofHours(1));
    connection.channelInactive(new EmbeddedChannel(new ChannelInboundHandlerAdapter()).pipeline().firstContext());
    var body = new RequestBody(connection, false);

    assertThatIOException().isThrownBy(body::read).withMessageContaining("ended before its body");
    assertThatIOException().isThrownBy(body::discardRemainder).withMessageContaining("ended before its body");
  }
}
