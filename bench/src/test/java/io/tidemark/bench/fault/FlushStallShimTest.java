package io.tidemark.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FlushStallShimTest {
  @Test
  @Timeout(30)
  void blocksFlushOfChosenProcessUntilStallEnds(@TempDir Path directory) throws Exception {
    FlushStallShim shim;
    try {
      shim = FlushStallShim.build(directory, 2);
    } catch (FlushStallShim.UnavailableException e) {
      shim = Assumptions.abort(e.getMessage());
    }
    // dd flushes once its input ends.
    ProcessBuilder builder = new ProcessBuilder("dd", "of=" + directory.resolve("data"), "conv=fdatasync");
    builder.environment().putAll(shim.getEnvironment());
    Process process = builder.start();
    try {
      shim.beginStall(2, process.pid());
      process.getOutputStream().close();
      while (shim.getBlockedFlushCount(2) == 0) {
        Thread.sleep(10);
      }
      assertThat(process.waitFor(200, TimeUnit.MILLISECONDS)).isFalse();

      shim.endStall(2);
      assertThat(process.waitFor()).isZero();
      assertThat(shim.getBlockedFlushCount(1)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
