package io.tidemark.storage.marker;

import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.ValueFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's marker in one file. Each access has its own thread, so a hung file system blocks no shared pool. */
public final class FileMarkerStore implements PersistentMarkerStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileMarkerStore.class);
  /** The systemd unit and the container image create this directory, because their /var/tmp ends with the process. */
  private static final Path SERVICE_DIRECTORY = Path.of("/var/lib/tidemark-markers");
  private static final long READ_TIMEOUT_SECONDS = 2;
  private static final Executor THREAD_PER_TASK =
      task -> Thread.ofPlatform().name("tidemark-marker").daemon().start(task);

  private final FileSystem fileSystem = new RealFileSystem(false);
  private final Optional<Path> configuredDirectory;
  private final String clusterId;
  private final int nodeId;
  private volatile boolean lastWriteFailed;

  /** Does no I/O. Without {@code configuredDirectory}, the file is in the host's default directory. */
  public FileMarkerStore(Optional<Path> configuredDirectory, String clusterId, int nodeId) {
    this.configuredDirectory = configuredDirectory;
    this.clusterId = clusterId;
    this.nodeId = nodeId;
  }

  /** Returns the marker file, which need not exist. Blocks. */
  public Path getPath() {
    return getClusterDirectory().resolve("node-" + nodeId + ".marker");
  }

  /** Returns the ids of the cluster's nodes that have a marker on this host. Blocks. */
  public Set<Integer> listNodeIds() throws IOException {
    return MappedDurabilityMarkerStore.listNodeIds(getDirectory(), clusterId);
  }

  /** Deletes the markers of all nodes of the cluster, which must be stopped. Blocks. */
  public void deleteCluster() throws IOException {
    MappedDurabilityMarkerStore.deleteCluster(getDirectory(), clusterId);
  }

  @Override
  public Optional<NodeMarker> readPersistentMarker() {
    return CompletableFuture.supplyAsync(this::readFile, THREAD_PER_TASK)
        .orTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(error -> {
          String reason = error instanceof TimeoutException
              ? "timed out after " + READ_TIMEOUT_SECONDS + "s"
              : error.getMessage();
          LOGGER.warn("cannot read the marker, so a restore of the data directory before the last reboot stays "
              + "undetected; check marker-directory: {}", reason);
          return Optional.empty();
        }).join();
  }

  @Override
  public CompletableFuture<Boolean> writePersistentMarker(Supplier<NodeMarker> marker) {
    return CompletableFuture.supplyAsync(() -> {
      try {
        writeFile(marker.get());
        if (lastWriteFailed) {
          LOGGER.info("the marker {} is current again", getPath());
        }
        lastWriteFailed = false;
      } catch (IOException | RuntimeException e) {
        if (!lastWriteFailed) {
          LOGGER.warn("cannot write the marker {}, so a restore of the data directory followed by a reboot may stay "
              + "undetected; check marker-directory. Retrying: {}", getPath(), e.toString());
        }
        lastWriteFailed = true;
      }
      return !lastWriteFailed;
    }, THREAD_PER_TASK);
  }

  private Optional<NodeMarker> readFile() {
    try {
      if (!fileSystem.exists(getPath())) {
        return Optional.empty();
      }
      preparePrivateDirectories();
      return Optional.of(openFile().readValue().orElseThrow(() -> new IOException(getPath() + " is damaged")));
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private void writeFile(NodeMarker marker) throws IOException {
    preparePrivateDirectories();
    if (!fileSystem.exists(getPath())) {
      FileOperations.flushAncestors(fileSystem, getClusterDirectory());
    }
    openFile().writeValue(marker);
  }

  private void preparePrivateDirectories() throws IOException {
    MappedDurabilityMarkerStore.createPrivateDirectory(getDirectory());
    MappedDurabilityMarkerStore.createPrivateDirectory(getClusterDirectory());
  }

  private ValueFile<NodeMarker> openFile() {
    return new ValueFile<>(fileSystem, getPath(), "TMMK", NodeMarker.class);
  }

  private Path getClusterDirectory() {
    return MappedDurabilityMarkerStore.getClusterPath(getDirectory(), clusterId);
  }

  private Path getDirectory() {
    return configuredDirectory.orElseGet(() -> Files.isWritable(SERVICE_DIRECTORY)
        ? SERVICE_DIRECTORY
        : Path.of("/var/tmp").resolve(MappedDurabilityMarkerStore.getDefaultDirectory().getFileName()));
  }
}
