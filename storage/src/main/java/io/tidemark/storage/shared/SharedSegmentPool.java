package io.tidemark.storage.shared;

import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The files of the shared segments. A file without live entries is overwritten before a new one is created, because
 * that changes no file system metadata. Thread-safe.
 */
final class SharedSegmentPool {
  private static final String SUFFIX = ".shared";

  private final StorageContext context;
  private final Path directory;
  private final SharedIndexFiles indexFiles;
  private final RandomGenerator saltGenerator;
  /** The segments that take no more records and may have live entries, oldest first. */
  private final List<SharedSegment> sealedSegments = new ArrayList<>();
  private final Deque<Path> freePaths = new ArrayDeque<>();
  /** Every file that exists, or that is being created or deleted. */
  private final Set<Path> usedPaths = new HashSet<>();
  private long nextSequence;
  private int maxSegmentCount = SharedFlushOptions.RESERVED_SEGMENT_COUNT;

  /** @param findIndex gives a log's index, or null if its records are to be ignored */
  SharedSegmentPool(StorageContext context, Path directory, LongFunction<@Nullable SharedLogIndex> findIndex)
      throws IOException {
    this.context = context;
    this.directory = directory;
    indexFiles = new SharedIndexFiles(context);
    saltGenerator = new SplittableRandom(context.drawSeed());
    FileOperations.createDirectories(context.fileSystem(), directory);
    List<Path> paths = FileOperations.recoverDirectory(context.fileSystem(), directory).stream()
        .filter(name -> name.endsWith(SUFFIX)).map(directory::resolve).toList();
    usedPaths.addAll(paths);
    freePaths.addAll(paths);
    for (SharedSegment segment : indexFiles.loadSegments(paths, findIndex)) {
      sealedSegments.add(segment);
      freePaths.remove(segment.path);
      nextSequence = segment.header.sequence() + 1;
    }
  }

  /** Returns a segment for new records, unless the limit is reached. The caller passes it to {@link #sealSegment}. */
  synchronized Optional<SharedSegment> allocateSegment() {
    collectFreeFiles();
    if (sealedSegments.size() >= maxSegmentCount) {
      return Optional.empty();
    }
    Path path = freePaths.poll();
    for (int number = 0; path == null; number++) {
      Path candidate = directory.resolve(number + SUFFIX);
      path = usedPaths.add(candidate) ? candidate : null;
    }
    return Optional.of(new SharedSegment(path, new SharedSegment.Header(nextSequence++, saltGenerator.nextLong())));
  }

  void writeHeaderCopy(SharedSegment segment) throws IOException {
    indexFiles.writeHeaderCopy(segment);
  }

  /** A segment with a failed write gets no index, because a restart may find records that its runs lack. */
  void sealSegment(SharedSegment segment, boolean hasFailed) throws IOException {
    try {
      if (!hasFailed) {
        indexFiles.writeIndex(segment);
      }
    } finally {
      addSealedSegment(segment);
    }
  }

  /** Returns the sealed segments with live entries, oldest first. */
  synchronized List<SharedSegment> listLiveSegments() {
    collectFreeFiles();
    return List.copyOf(sealedSegments);
  }

  synchronized int getFileCount() {
    return usedPaths.size();
  }

  synchronized void setMaxSegmentCount(int count) {
    maxSegmentCount = count;
  }

  /** Deletes the free files beyond the limit, or beyond those that the reserved space holds. */
  void deleteSurplusFiles() throws IOException {
    for (Path path = takeSurplusFile(); path != null; path = takeSurplusFile()) {
      indexFiles.deleteIndex(path);
      context.fileSystem().delete(path);
      synchronized (this) {
        usedPaths.remove(path);
      }
    }
  }

  private synchronized @Nullable Path takeSurplusFile() {
    collectFreeFiles();
    return usedPaths.size() > maxSegmentCount || freePaths.size() > SharedFlushOptions.RESERVED_SEGMENT_COUNT
        ? freePaths.poll()
        : null;
  }

  private synchronized void addSealedSegment(SharedSegment segment) {
    sealedSegments.add(segment);
  }

  private void collectFreeFiles() {
    sealedSegments.removeIf(segment -> !segment.isLive() && freePaths.add(segment.path));
  }
}
