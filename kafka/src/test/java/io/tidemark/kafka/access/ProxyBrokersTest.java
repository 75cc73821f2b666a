package io.tidemark.kafka.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ProxyInfo;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ProxyBrokersTest {
  @Test
  void omitsAProxyThatIgnoresTheSuspensionOfARestoredLog() {
    var list = new ReadResponse.ProxyList("test", "",
        List.of(createProxy("old-rack", 0), createProxy("new-rack", FormatVersion.V4)), List.of());

    assertThat(ProxyBrokers.selectBrokers(list, "client")).extracting(ProxyBrokers.Broker::rack)
        .containsExactly("new-rack");
  }

  private static ProxyInfo createProxy(String rack, int formatVersion) {
    return new ProxyInfo(Address.parse(rack + ":1"), rack, 0, 0, 0, List.of(), Optional.empty(),
        Optional.of(Address.parse(rack + ":2")), formatVersion);
  }
}
