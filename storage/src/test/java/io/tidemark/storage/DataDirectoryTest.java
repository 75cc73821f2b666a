package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.Membership;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory serves only the node that it was created for. */
class DataDirectoryTest {
  private final StorageContext context = new StorageContext(new RealFileSystem(), _ -> {}, _ -> {}, _ -> {},
      UnpooledByteBufAllocator.DEFAULT, new SplittableRandom(1));

  @TempDir
  Path root;

  @Test
  void createsMissingDirectoryAndRemembersReplicas() throws IOException {
    try (DataDirectory directory = DataDirectory.open(context, root.resolve("a/b"), "east", 1)) {
      assertThat(directory.wasEmpty()).isTrue();
      assertThat(directory.getCapacityBytes()).isPositive();
      directory.createReplica(RealReplica.DESCRIPTOR, HardState.FOUNDING);
    }
    try (DataDirectory directory = DataDirectory.open(context, root.resolve("a/b"), "east", 1)) {
      assertThat(directory.wasEmpty()).isFalse();
      assertThat(directory.listReplicas()).containsExactly(RealReplica.DESCRIPTOR);
      assertThatIOException().isThrownBy(() -> directory.createReplica(RealReplica.DESCRIPTOR, HardState.FOUNDING))
          .isInstanceOf(FileAlreadyExistsException.class);
      directory.deleteReplica(RealReplica.DESCRIPTOR.logId());
      assertThat(root.resolve("a/b/logs")).isEmptyDirectory();
    }
  }

  @Test
  void refusesSecondUserUntilClosed() throws IOException {
    try (DataDirectory directory = DataDirectory.open(context, root, "east", 1)) {
      assertRefused("east", 1, "in use by another process");
      assertRefused("east", 1, "in use by another process");
    }
    DataDirectory.open(context, root, "east", 1).close();
  }

  @Test
  void refusesAnotherClusterOrNode() throws IOException {
    DataDirectory.open(context, root, "east", 1).close();

    assertRefused("west", 1, "west");
    assertRefused("east", 2, "belongs to node 1");
  }

  @Test
  void refusesForeignDirectoryWithoutChangingIt() throws IOException {
    Files.writeString(root.resolve("notes.txt"), "text");

    assertRefused("east", 1, "notes.txt");
    assertThat(root.toFile().list()).containsExactly("notes.txt");
  }

  @Test
  void acceptsNewVolume() throws IOException {
    Files.createDirectory(root.resolve("lost+found"));

    try (DataDirectory directory = DataDirectory.open(context, root, "east", 1)) {
      assertThat(directory.wasEmpty()).isTrue();
    }
  }

  @Test
  void refusesNewerFormat() throws IOException {
    DataDirectory.open(context, root, "east", 1).close();
    ByteBuf identity = Unpooled.wrappedBuffer(Files.readAllBytes(root.resolve("identity")));
    identity.setInt(8, 1000).setInt(0, Checksums.computeCrc(identity, 4, 12 + identity.getInt(12)));
    Files.write(root.resolve("identity"), identity.array());

    assertRefused("east", 1, "format version 1000");
  }

  @Test
  void marksADirectoryOfFormat1SoThatOlderReleasesRefuseIt() throws IOException {
    Path file = root.resolve("identity");
    Files.write(file, new FileFormat<>("TMID", DataDirectory.Identity.class)
        .encodePadded(new DataDirectory.Identity("east", 1, 0), 4096));

    DataDirectory.open(context, root, "east", 1).close();

    ByteBuf identity = Unpooled.wrappedBuffer(Files.readAllBytes(file));
    assertThat(List.of(identity.getInt(8), identity.getInt(4096 + 8))).containsOnly(FormatVersion.CURRENT);
  }

  @Test
  void marksNoOtherHardLinkOfADirectoryOfFormat1(@TempDir Path backup) throws IOException {
    byte[] expected = new FileFormat<>("TMID", DataDirectory.Identity.class)
        .encodePadded(new DataDirectory.Identity("east", 1, 0), 4096);
    Path file = Files.write(root.resolve("identity"), ByteBuffer.allocate(8192).put(expected).put(expected).array());
    Path link = Files.createLink(backup.resolve("identity"), file);

    DataDirectory.open(context, root, "east", 1).close();

    assertThat(Files.readAllBytes(link)).startsWith(expected).endsWith(expected);
  }

  private void assertRefused(String clusterId, int nodeId, String reason) {
    assertThatIOException().isThrownBy(() -> DataDirectory.open(context, root, clusterId, nodeId))
        .withMessageContaining(reason);
  }

  @Test
  void keepsOnlyNewestTombstoneAndRefusesDescriptorsThatPrecedeIt() throws IOException {
    LogDescriptor original = RealReplica.DESCRIPTOR;
    Membership removal = new Membership(20, 1, 2, List.of(2), List.of(2), false, List.of());
    try (DataDirectory directory = DataDirectory.open(context, root, "east", 1)) {
      directory.createReplica(original, HardState.FOUNDING);
      directory.retireReplica(original.logId(), new Membership(9, 1, 1, List.of(3), List.of(3), false, List.of()));
      directory.retireReplica(original.logId(), removal);
    }
    try (DataDirectory directory = DataDirectory.open(context, root, "east", 1)) {
      assertThat(directory.listReplicas()).isEmpty();
      assertThat(root.resolve("logs/7.removed-20")).isEmptyDirectory();
      assertThat(directory.isRetired(original)).isTrue();
      assertThat(directory.isRetired(new LogDescriptor(7, "orders", removal, original.initialSettings(), 1, 0)))
          .isFalse();
      directory.deleteTombstone(original.logId());
      assertThat(root.resolve("logs")).isEmptyDirectory();
    }
  }
}
