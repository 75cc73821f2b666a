package io.tidemark.http.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.http.routing.Authenticator;
import io.tidemark.http.routing.JsonResponse;
import io.tidemark.http.routing.OriginGuard;
import io.tidemark.http.routing.Route;
import io.tidemark.http.routing.Router;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisconnectedClientTest {
  @Test
  void abortsTheResponseWhenItsLastLineCannotBeSent() throws IOException {
    var channel = new EmbeddedChannel();
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/lines");
    request.headers().set(HttpHeaderNames.HOST, "localhost");
    var exchange = new Exchange(new HttpConnection(channel, _ -> {}, Duration.ofHours(1)), request);
    // The body's buffer is full after 32 KiB, which only the generator's last flush exceeds.
    Route route = Route.of("GET /lines", call -> {
      JsonResponse lines = call.startLines();
      channel.close();
      for (int index = 0; index < 330; index++) {
        lines.writeLine(generator -> generator.writeString("x".repeat(97)));
      }
    }).withoutAuthentication();

    new Router(List.of(route), new OriginGuard("localhost", false), new Authenticator(null, _ -> null))
        .handleExchange(exchange);

    assertThat(exchange.isCommitted()).isTrue();
    assertThat(exchange.finish()).isFalse();
  }
}
