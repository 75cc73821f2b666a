package io.tidemark.transport.netty;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test of a subclass on real sockets, once per socket provider. */
@ParameterizedClass
@EnumSource(SocketProvider.class)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class LoopbackTest {
  @Parameter
  SocketProvider socketProvider;

  LoopbackFixture fixture;

  @BeforeEach
  void createFixture() {
    assumeTrue(socketProvider == SocketProvider.NIO || OS.LINUX.isCurrentOs(), "epoll requires Linux");
    fixture = new LoopbackFixture(socketProvider);
  }

  @AfterEach
  void closeFixture() {
    if (fixture != null) {
      fixture.close();
    }
  }
}
