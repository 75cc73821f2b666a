package io.tidemark.storage.marker;

import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.EmptyDurabilityMarkerStore;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a durability marker in a memory-mapped file. A write fills the slot that is not in use and then selects it with
 * one atomic store; clearing is one store too. A kill at any instruction therefore leaves the previous or the new
 * value.
 */
public final class MappedDurabilityMarkerStore implements DurabilityMarkerStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(MappedDurabilityMarkerStore.class);
  private static final Pattern NODE_FILE_NAME = Pattern.compile("node-(\\d{1,9})(?:-log-.*|\\.marker)");
  private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");
  private static final VarHandle SELECTOR = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final AtomicBoolean WARNED = new AtomicBoolean();
  private static final int VERSION = 2;
  private static final int NO_SLOT = 0;
  /** Slots 1 and 2 start at their number times this size; the selector is at position 0. */
  private static final int SLOT_STRIDE = 128;
  private static final int SLOT_BYTES = 93;
  /** A slot of version 1 ends before the activation nonce and the state. */
  private static final int VERSION_1_SLOT_BYTES = 84;
  private static final int FILE_BYTES = 3 * SLOT_STRIDE;

  private final Path file;
  private final ByteBuffer memory;
  private final UUID bootId;
  private final ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
  private final CRC32C crc = new CRC32C();

  MappedDurabilityMarkerStore(Path file, ByteBuffer memory, UUID bootId) {
    this.file = file;
    this.memory = memory;
    this.bootId = bootId;
  }

  /** Returns this user's directory in shared memory, which {@link #open} creates with mode 0700. */
  public static Path getDefaultDirectory() {
    return Path.of("/dev/shm", "tidemark-" + escapeName(System.getProperty("user.name")));
  }

  /**
   * Opens a replica's durability marker. If that is impossible, logs one warning per process and returns an always
   * empty one.
   *
   * @throws UncheckedIOException if an earlier durability marker may exist that can be neither opened nor deleted
   */
  public static DurabilityMarkerStore open(Path witnessDirectory, String clusterId, int nodeId, long logId) {
    Path file = getLogPath(witnessDirectory, clusterId, nodeId, logId);
    try {
      UUID bootId = UUID.fromString(Files.readString(BOOT_ID_PATH).strip());
      createPrivateDirectory(witnessDirectory);
      createPrivateDirectory(getClusterPath(witnessDirectory, clusterId));
      return new MappedDurabilityMarkerStore(file, mapFile(file), bootId);
    } catch (IOException e) {
      deleteOutdatedFile(file, e);
      if (!WARNED.getAndSet(true)) {
        LOGGER.warn("Cannot keep witnesses in {}, so a restarted replica needs a majority of its peers to rejoin: {}",
            witnessDirectory, e.toString());
      }
      return new EmptyDurabilityMarkerStore();
    }
  }

  /** Deletes the durability markers of all nodes of a cluster that is stopped. */
  public static void deleteCluster(Path witnessDirectory, String clusterId) throws IOException {
    Path directory = getClusterPath(witnessDirectory, clusterId);
    if (Files.exists(directory)) {
      checkPrivateDirectory(witnessDirectory);
      FileOperations.deleteRecursively(new RealFileSystem(), directory);
    }
  }

  @Override
  public Optional<DurabilityMarker> readDurabilityMarker() {
    int selected = (int) SELECTOR.getVolatile(memory, 0);
    if (selected != 1 && selected != 2) {
      return Optional.empty();
    }
    memory.get(selected * SLOT_STRIDE, slot.clear().array());
    int storedCrc = slot.getInt();
    int version = slot.getShort();
    if ((version != 1 && version != VERSION)
        || storedCrc != computeCrc(version == 1 ? VERSION_1_SLOT_BYTES : SLOT_BYTES)
        || !new UUID(slot.getLong(), slot.getLong()).equals(bootId)) {
      return Optional.empty();
    }
    boolean voted = slot.getShort() != 0;
    long term = slot.getLong();
    LogPosition durable = readPosition();
    LogPosition commit = readPosition();
    return Optional.of(version == 1
        ? new DurabilityMarker(term, voted, durable, commit, 0, DurabilityMarker.State.ACTIVE)
        : new DurabilityMarker(term, voted, durable, commit, slot.getLong(),
            DurabilityMarker.State.values()[slot.get()]));
  }

  @Override
  public void writeDurabilityMarker(DurabilityMarker durabilityMarker) {
    slot.clear().putInt(0).putShort((short) VERSION);
    slot.putLong(bootId.getMostSignificantBits()).putLong(bootId.getLeastSignificantBits());
    slot.putShort((short) (durabilityMarker.voted() ? 1 : 0)).putLong(durabilityMarker.term());
    writePosition(durabilityMarker.durable());
    writePosition(durabilityMarker.commit());
    slot.putLong(durabilityMarker.activationNonce()).put((byte) durabilityMarker.state().ordinal());
    slot.putInt(0, computeCrc(SLOT_BYTES));
    int unused = memory.getInt(0) == 1 ? 2 : 1;
    memory.put(unused * SLOT_STRIDE, slot.array());
    SELECTOR.setVolatile(memory, 0, unused);
  }

  @Override
  public void clearDurabilityMarker() {
    SELECTOR.setVolatile(memory, 0, NO_SLOT);
  }

  @Override
  public void deleteDurabilityMarker() {
    clearDurabilityMarker();
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the cleared witness {}: {}", file, e.toString());
    }
  }

  private LogPosition readPosition() {
    return new LogPosition(slot.getLong(), slot.getLong(), slot.getLong());
  }

  private void writePosition(LogPosition position) {
    slot.putLong(position.index()).putLong(position.term()).putLong(position.endOffset());
  }

  private int computeCrc(int slotBytes) {
    crc.reset();
    crc.update(slot.array(), Integer.BYTES, slotBytes - Integer.BYTES);
    return (int) crc.getValue();
  }

  /** The replica is about to make promises that the file does not record, so a later start must not find it. */
  private static void deleteOutdatedFile(Path file, IOException openFailure) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException("witness " + file + " can be neither opened (" + openFailure + ") nor deleted ("
          + e + "), and a later start would trust its outdated content; delete it, or make witness-directory a"
          + " directory that only this user can write to", e);
    }
  }

  private static ByteBuffer mapFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ,
        StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
      // Writing allocates the page now; a full tmpfs would otherwise raise SIGBUS at the first store.
      if (channel.size() < FILE_BYTES) {
        channel.write(ByteBuffer.allocate(FILE_BYTES), 0);
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    }
  }

  static void createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    checkPrivateDirectory(directory);
  }

  /** Another user who could write to the directory could forge a durability marker. */
  private static void checkPrivateDirectory(Path directory) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(directory, PosixFileAttributes.class,
        LinkOption.NOFOLLOW_LINKS);
    if (!attributes.isDirectory() || !attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))
        || attributes.permissions().contains(PosixFilePermission.GROUP_WRITE)
        || attributes.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
      throw new IOException(directory + " must be a directory that this user owns and no other user can write to");
    }
  }

  /** Returns the ids of the cluster's nodes that have a witness or a marker in {@code directory}. Blocks. */
  public static Set<Integer> listNodeIds(Path directory, String clusterId) throws IOException {
    Path clusterPath = getClusterPath(directory, clusterId);
    if (!Files.isDirectory(clusterPath)) {
      return Set.of();
    }
    return new RealFileSystem(false).listDirectory(clusterPath).stream().map(NODE_FILE_NAME::matcher)
        .filter(Matcher::matches).map(name -> Integer.valueOf(name.group(1))).collect(Collectors.toSet());
  }

  static Path getClusterPath(Path witnessDirectory, String clusterId) {
    return witnessDirectory.resolve("cluster-" + escapeName(clusterId));
  }

  private static Path getLogPath(Path witnessDirectory, String clusterId, int nodeId, long logId) {
    return getClusterPath(witnessDirectory, clusterId).resolve("node-" + nodeId + "-log-" + logId);
  }

  private static String escapeName(String name) {
    return URLEncoder.encode(name, StandardCharsets.UTF_8);
  }
}
