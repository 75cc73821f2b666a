package io.tidemark.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FlushStallShimTest {
  @TempDir
  private Path directory;
  private FlushStallShim shim;
  private final List<Process> processes = new ArrayList<>();

  /** Stalls node 1 until standard input ends. The arguments are the shim's directory and the node's process id. */
  static final class Controller {
    private Controller() {}

    public static void main(String[] arguments) throws IOException {
      FaultInjector.Stall stall =
          FlushStallShim.open(Path.of(arguments[0])).stallFlushes(1, Long.parseLong(arguments[1]));
      System.out.println("stalled");
      System.in.readAllBytes();
      stall.end();
    }
  }

  @BeforeEach
  void buildShim() throws Exception {
    try {
      shim = FlushStallShim.build(directory, 2);
    } catch (FlushStallShim.UnavailableException e) {
      shim = Assumptions.abort(e.getMessage());
    }
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void blocksFlushOfChosenProcessUntilStallEnds() throws Exception {
    Process writer = startWriter(2);
    FaultInjector.Stall stall = shim.stallFlushes(2, writer.pid());
    startBlockedFlush(writer, 2);
    assertThat(writer.waitFor(200, TimeUnit.MILLISECONDS)).isFalse();

    assertThat(stall.end()).isTrue();
    assertThat(writer.waitFor()).isZero();
    assertThat(shim.getBlockedFlushCount(1)).isZero();
  }

  @Test
  @Tag("long")
  void endsOnlyTheStallWhoseControllerIsSuspended() throws Exception {
    Process controlledWriter = startWriter(2);
    FaultInjector.Stall stall = shim.stallFlushes(2, controlledWriter.pid());
    startBlockedFlush(controlledWriter, 2);
    Process writer = startWriter(1);
    Process controller = new ProcessBuilder(System.getProperty("java.home") + "/bin/java", "-cp",
        System.getProperty("java.class.path"), Controller.class.getName(), directory.toString(),
        Long.toString(writer.pid())).start();
    processes.add(controller);
    assertThat(controller.inputReader().lines().anyMatch("stalled"::equals)).isTrue();
    startBlockedFlush(writer, 1);

    assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + controller.pid()).start().waitFor()).isZero();

    assertThat(writer.waitFor(20, TimeUnit.SECONDS)).isTrue();
    assertThat(controlledWriter.isAlive()).isTrue();
    assertThat(stall.end()).isTrue();
  }

  /** Starts a process that flushes once its input ends. */
  private Process startWriter(int nodeId) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("dd", "of=" + directory.resolve("data" + nodeId), "conv=fdatasync");
    builder.environment().putAll(shim.getEnvironment());
    processes.add(builder.start());
    return processes.getLast();
  }

  private void startBlockedFlush(Process writer, int nodeId) throws IOException, InterruptedException {
    writer.getOutputStream().close();
    while (shim.getBlockedFlushCount(nodeId) == 0) {
      Thread.sleep(10);
    }
  }
}
