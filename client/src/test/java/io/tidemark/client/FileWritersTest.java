package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ref.Reference;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FileWritersTest {
  @Test
  void refusesOnlyTheFileThatIsOpenForWriting(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("state.bin");
    Path link = Files.createSymbolicLink(directory.resolve("latest"), file);
    Path namesake = Files.write(Files.createDirectory(directory.resolve("other")).resolve("state.bin"), new byte[1]);

    try (OutputStream output = Files.newOutputStream(file); InputStream input = Files.newInputStream(namesake)) {
      output.write(1);
      assertThat(input.read()).isZero();
      assertThatThrownBy(() -> FileWriters.requireNone(link))
          .hasMessageContaining("process " + ProcessHandle.current().pid());
      FileWriters.requireNone(namesake);
    }
    FileWriters.requireNone(file);
  }

  @Test
  void refusesAHardLinkOfAFileThatIsOpenForWriting(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("state.bin");
    try (OutputStream output = Files.newOutputStream(file)) {
      output.write(1);
      Path link = Files.createLink(directory.resolve("latest"), file);

      assertThatThrownBy(() -> FileWriters.requireNone(link)).hasMessageContaining("open for writing");
    }
  }

  @Test
  void acceptsTheDescriptorOfAnUnlinkedFile(@TempDir Path directory) throws IOException {
    Path file = directory.toRealPath().resolve("state.bin");
    try (OutputStream output = Files.newOutputStream(file);
        Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      output.write(1);
      Path descriptor = descriptors.filter(link -> isLinkTo(link, file)).findAny().orElseThrow();
      Files.delete(file);

      assertThatCode(() -> FileWriters.requireNone(descriptor)).doesNotThrowAnyException();
    }
  }

  @Test
  void refusesAFileWithAWritableMappingAndNoDescriptor(@TempDir Path directory) throws IOException {
    Path file = Files.write(directory.resolve("state.bin"), new byte[1]);
    MappedByteBuffer mapping;
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, 1);
    }

    assertThatThrownBy(() -> FileWriters.requireNone(file))
        .hasMessageContaining("process " + ProcessHandle.current().pid());
    Reference.reachabilityFence(mapping);
  }

  private static boolean isLinkTo(Path link, Path file) {
    try {
      return Files.readSymbolicLink(link).equals(file);
    } catch (IOException e) {
      // Another thread has closed the descriptor.
      return false;
    }
  }
}
