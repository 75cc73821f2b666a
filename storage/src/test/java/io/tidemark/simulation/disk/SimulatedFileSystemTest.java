package io.tidemark.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The simulated disk produces the faults that the other tests rely on. */
class SimulatedFileSystemTest {
  private static final Path FILE = Path.of("/file");

  @Test
  void keepsAnySubsetOfUnflushedSectorsAtPowerLoss() throws IOException {
    assertThat(collectOutcomes(disk -> {
      writeSectors(disk, 'b');
      disk.losePower();
    })).containsExactly("aa", "ab", "ba", "bb");
  }

  @Test
  void keepsUnflushedSectorsWhenOnlyProcessIsKilled() throws IOException {
    assertThat(collectOutcomes(disk -> {
      writeSectors(disk, 'b');
      disk.killProcess();
      assertThat(disk.readDurable(FILE).orElseThrow().get(0)).isEqualTo((byte) 'a');
    })).containsExactly("bb");
  }

  @Test
  void mayLoseUnflushedDirectoryEntry() throws IOException {
    assertThat(collectOutcomes(disk -> {
      disk.delete(FILE);
      disk.flushDirectory(Path.of("/"));
      writeSectors(disk, 'b').flush();
      assertThat(disk.readDurable(FILE)).isEmpty();
      disk.losePower();
    })).containsExactly("bb", "missing");
  }

  @Test
  void losesSectorsOfFailedFlushAlthoughNextFlushSucceeds() throws IOException {
    assertThat(collectOutcomes(disk -> {
      FileHandle file = writeSectors(disk, 'b');
      disk.failNextFlush();
      assertThatIOException().isThrownBy(file::flush);
      file.flush();
      assertThat(readSectors(disk)).isEqualTo("bb");
      disk.losePower();
    })).contains("aa");
  }

  @Test
  void restoresOlderImage() throws IOException {
    assertThat(collectOutcomes(disk -> {
      SimulatedFileSystem.Image image = disk.copyImage();
      writeSectors(disk, 'b').flush();
      disk.restoreImage(image);
    })).containsExactly("aa");
  }

  private interface Scenario {
    void run(SimulatedFileSystem disk) throws IOException;
  }

  private static Set<String> collectOutcomes(Scenario scenario) throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimulatedFileSystem disk = new SimulatedFileSystem(seed);
      writeSectors(disk, 'a').flush();
      disk.flushDirectory(Path.of("/"));
      scenario.run(disk);
      outcomes.add(disk.exists(FILE) ? readSectors(disk) : "missing");
    }
    return outcomes;
  }

  private static FileHandle writeSectors(SimulatedFileSystem disk, char letter) throws IOException {
    FileHandle file = disk.openFile(FILE, OpenOption.CREATE);
    file.write(StandardCharsets.US_ASCII.encode(String.valueOf(letter).repeat(1024)), 0);
    return file;
  }

  private static String readSectors(SimulatedFileSystem disk) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(1024);
    disk.openFile(FILE).read(content, 0);
    return "" + (char) content.get(0) + (char) content.get(512);
  }
}
