package io.tidemark.server.proxy;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.read.ReaderPositions.Summary;
import io.tidemark.server.read.VirtualTimeLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The credit may be two chunks ahead of the readers. */
class UpstreamPacerTest {
  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private Summary readers = new Summary(0, true, 0);
  private int returnedBytes;
  private long minCachedOffset;
  private final UpstreamPacer pacer = new UpstreamPacer(loop, 200,
      minOffset -> readers.maxOffset() >= Math.min(minOffset, minCachedOffset)
          ? readers
          : new Summary(Long.MAX_VALUE, true, Long.MAX_VALUE),
      bytes -> returnedBytes += bytes);

  @Test
  void returnsCreditAsTheSlowestActiveReaderAdvances() {
    addChunks(10, 40, 40);
    readers = new Summary(40, true, 0);
    loop.runFor(ofMillis(100));
    assertThat(returnedBytes).isEqualTo(200);

    readers = new Summary(40, true, 15);
    loop.runFor(ofMillis(20));

    assertThat(returnedBytes).isEqualTo(300);
  }

  @Test
  void pausedReaderDoesNotDelayACurrentOne() {
    readers = new Summary(40, true, 40);

    addChunks(10, 40, 40);

    assertThat(returnedBytes).isEqualTo(400);
  }

  @Test
  void waitsForAReaderThatAShrunkenCacheHasDropped() {
    readers = new Summary(20, true, 20);
    addChunks(10, 40, 40);
    assertThat(returnedBytes).isEqualTo(400);

    minCachedOffset = 30;
    addChunks(50, 60, 60);

    assertThat(returnedBytes).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource({"0, false, 9999, 1800", "9999, true, 0, 1800", "0, true, 0, 10000"})
  void readersCannotMakeTheLagGrowBeyondItsLimit(long maxOffset, boolean isMaxActive, long minActiveOffset,
      long maxLagMillis) {
    readers = new Summary(maxOffset, isMaxActive, minActiveOffset);
    addChunks(10, 30, 30);
    loop.runFor(ofMillis(maxLagMillis - 50));
    assertThat(returnedBytes).isEqualTo(200);
    loop.runFor(ofMillis(70));
    assertThat(returnedBytes).isEqualTo(300);

    // These records were appended while the third chunk was held, so they are as late.
    addChunks(40, 80, 1_000);

    assertThat(returnedBytes).isEqualTo(800);
  }

  private void addChunks(long firstEndOffset, long lastEndOffset, long logEndOffset) {
    for (long endOffset = firstEndOffset; endOffset <= lastEndOffset; endOffset += 10) {
      pacer.addChunk(endOffset, 100, logEndOffset);
    }
  }
}
