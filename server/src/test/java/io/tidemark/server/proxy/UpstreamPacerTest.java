package io.tidemark.server.proxy;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.read.VirtualTimeLoop;
import org.junit.jupiter.api.Test;

class UpstreamPacerTest {
  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private long readerOffset;
  private int returnedBytes;
  private final UpstreamPacer pacer = new UpstreamPacer(loop, () -> readerOffset, bytes -> returnedBytes += bytes);

  @Test
  void returnsCreditAsTheFastestReaderAdvances() {
    pacer.addChunk(10, 100, 20);
    pacer.addChunk(20, 200, 20);
    loop.runFor(ofMillis(100));
    assertThat(returnedBytes).isZero();

    readerOffset = 15;
    loop.runFor(ofMillis(20));

    assertThat(returnedBytes).isEqualTo(100);
  }

  @Test
  void pausedReadersCannotMakeTheLagGrowBeyondItsLimit() {
    pacer.addChunk(10, 100, 10);
    loop.runFor(ofMillis(1_400));
    assertThat(returnedBytes).isZero();
    loop.runFor(ofMillis(120));
    assertThat(returnedBytes).isEqualTo(100);

    // These records were appended while the first chunk was held, so they are as late.
    pacer.addChunk(20, 100, 1_000);
    pacer.addChunk(30, 100, 1_000);

    assertThat(returnedBytes).isEqualTo(300);
  }
}
