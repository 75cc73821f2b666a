package io.tidemark.simulation.fault;

import io.netty.buffer.Unpooled;
import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.HardState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.Activation;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.UnreadableBlockException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Installs the current release on a node. An older release is this code with a lower format version. Release 0.1.0 also
 * stores no activations, so the upgrade from format 1 removes those of the node's peers from its disk.
 */
public final class ReleaseUpgrade {
  private static final Codec<HardState> CODEC = Codec.of(HardState.class);
  /** The envelope of docs/reference/formats.md. */
  private static final int LENGTH_POSITION = 12;
  private static final int VALUE_POSITION = 16;

  private ReleaseUpgrade() {}

  /** Kills the node's process. The next one has the current format. */
  public static void upgradeNode(SimulatedNode node, int previousFormat) {
    node.kill();
    node.setFormatVersion(FormatVersion.CURRENT);
    if (previousFormat == FormatVersion.V1) {
      clearDurabilityMarkerHashes(node);
      SimulatedFileSystem fileSystem = node.getFileSystem();
      fileSystem.cancelFaults();
      fileSystem.listFiles().stream().filter(file -> file.endsWith("hard-state"))
          .forEach(file -> removePeerActivations(fileSystem, file, node.getNodeId()));
    }
  }

  /** The durability marker of a read replica holds a hash of the activations. */
  private static void clearDurabilityMarkerHashes(SimulatedNode node) {
    Map<Long, DurabilityMarkerStore> stores = node.replaceDurabilityMarkers(Map.of());
    stores.values()
        .forEach(store -> store.readDurabilityMarker()
            .filter(durabilityMarker -> durabilityMarker.state() != DurabilityMarker.State.ACTIVE)
            .ifPresent(durabilityMarker -> store.writeDurabilityMarker(
                new DurabilityMarker(durabilityMarker.term(), durabilityMarker.voted(), durabilityMarker.durable(),
                    durabilityMarker.commit(), 0, durabilityMarker.state()))));
    node.replaceDurabilityMarkers(stores);
  }

  private static void removePeerActivations(SimulatedFileSystem fileSystem, Path file, int nodeId) {
    try (FileHandle handle = fileSystem.openFile(file, FileSystem.OpenOption.WRITE)) {
      for (long position = 0; position < handle.getSize(); position += FileSystem.BLOCK_BYTES) {
        ByteBuffer envelope = ByteBuffer.allocate((int) Math.min(FileSystem.BLOCK_BYTES, handle.getSize() - position));
        handle.read(envelope, position);
        if (isIntact(envelope.clear())) {
          rewriteEnvelope(envelope, nodeId);
          handle.write(envelope.clear(), position);
          handle.flush();
        }
      }
    } catch (UnreadableBlockException _) {
      // Injected damage stays for the recovery to find.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void rewriteEnvelope(ByteBuffer envelope, int nodeId) {
    HardState state =
        CODEC.decode(Unpooled.wrappedBuffer(envelope.slice(VALUE_POSITION, envelope.getInt(LENGTH_POSITION))));
    Map<Integer, Activation> activations = new TreeMap<>(state.activations());
    activations.keySet().removeIf(peerId -> peerId != nodeId);
    byte[] value = CODEC.encode(state.withActivations(activations));
    envelope.putInt(LENGTH_POSITION, value.length).put(VALUE_POSITION, value);
    envelope.putInt(0, computeChecksum(envelope));
  }

  private static boolean isIntact(ByteBuffer envelope) {
    int length = envelope.capacity() < VALUE_POSITION ? -1 : envelope.getInt(LENGTH_POSITION);
    return length > 0 && length <= envelope.capacity() - VALUE_POSITION
        && envelope.getInt(0) == computeChecksum(envelope);
  }

  private static int computeChecksum(ByteBuffer envelope) {
    CRC32C checksum = new CRC32C();
    checksum.update(envelope.slice(Integer.BYTES, VALUE_POSITION - Integer.BYTES + envelope.getInt(LENGTH_POSITION)));
    return (int) checksum.getValue();
  }
}
