package io.tidemark.storage.segment;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.shared.SharedLogIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One read of entries, executed on a read thread with a descriptor of its own. */
public final class EntryScan {
  static final long NO_DAMAGE = Long.MAX_VALUE;

  /** A scrub counts a shared entry as at least this size, so that its rate also bounds the number of reads. */
  private static final int MIN_SCRUBBED_ENTRY_BYTES = 32 << 10;
  /** What a read by position transfers beyond its limit, so that its last entry seldom needs another transfer. */
  private static final int LAST_ENTRY_BYTES = 32 << 10;
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryScan.class);

  /** What to read. With {@code verifyMetadata}, a read from a segment's start uses no cached header or index. */
  public record Request(ReadTarget target, long maxIndex, int maxBytes, boolean verifyMetadata) {}

  /** Sees every frame that a scan reads. */
  private interface FrameCheck {
    /** Returns false if the frame counts as damaged. */
    boolean acceptFrame(EntryHeader header) throws IOException;
  }

  private final StorageContext context;
  private final IndexCache indexCache;
  private final SharedLogIndex sharedIndex;
  private final LogMaintenance maintenance;
  private final LogDirectory directory;
  private final Request request;
  private final List<Entry> entries = new ArrayList<>();
  private long entryBytes;
  /** The index of the entry that the scan needs next. */
  private long nextIndex;
  private long damagedIndex = NO_DAMAGE;

  public EntryScan(StorageContext context, IndexCache indexCache, SharedLogIndex sharedIndex,
      LogMaintenance maintenance, LogDirectory directory,
      Request request) {
    this.context = context;
    this.indexCache = indexCache;
    this.sharedIndex = sharedIndex;
    this.maintenance = maintenance;
    this.directory = directory;
    this.request = request;
  }

  /** Returns the entries that were read, each retained. */
  public List<Entry> getEntries() {
    return entries;
  }

  /** Returns the index of the entry that could not be read, perhaps because it was removed meanwhile. */
  public long getDamagedIndex() {
    return damagedIndex;
  }

  public void execute() {
    Segment segment = findFirstSegment();
    while (segment != null && segment.getStartIndex() < request.maxIndex()) {
      Segment next = directory.findSegmentFrom(segment.getStartIndex() + 1);
      long endIndex = next == null ? Long.MAX_VALUE : next.getStartIndex();
      nextIndex = segment.getStartIndex() + 1;
      try {
        scanSegment(segment, endIndex);
      } catch (IOException e) {
        LOGGER.warn("Cannot read entry {} in {}: {}", nextIndex, directory.getPath(), e.toString());
        damagedIndex = nextIndex;
      }
      segment = entries.isEmpty() && damagedIndex == NO_DAMAGE ? next : null;
    }
  }

  private @Nullable Segment findFirstSegment() {
    Segment segment = directory.findSegment(request.target());
    if (segment != null) {
      return segment;
    }
    Segment first = directory.findSegmentFrom(0);
    long startIndex = directory.getStartIndex();
    if (first != null && first.getStartIndex() > startIndex) {
      damagedIndex = startIndex + 1;
    }
    return null;
  }

  private void scanSegment(Segment segment, long endIndex) throws IOException {
    boolean reload = request.verifyMetadata() && request.target().value() == nextIndex;
    Path path = directory.getPath(segment);
    try (FileHandle file = request.verifyMetadata()
        ? context.fileSystem().openFile(path, OpenOption.DIRECT, OpenOption.UNCACHED)
        : context.fileSystem().openFile(path, OpenOption.DIRECT)) {
      Optional<Integer> knownSalt = segment.getKnownSalt();
      Optional<Integer> salt = reload || knownSalt.isEmpty() ? segment.readSalt(file, path) : knownSalt;
      if (salt.isEmpty()) {
        damagedIndex = nextIndex;
        return;
      }
      SparseIndex unsealedIndex = segment.getUnsealedIndex();
      SparseIndex index = unsealedIndex != null ? unsealedIndex : loadIndex(segment, reload);
      try (SegmentScanner scanner = new SegmentScanner(file, sharedIndex, context.allocator(), segment, salt.get(),
          index.findScanStart(request.target()), (long) request.maxBytes() + SparseIndex.INTERVAL_BYTES)) {
        // Only the writer extends an unsealed index, because the entries of its segment may be truncated.
        collectEntries(scanner, endIndex, unsealedIndex != null ? _ -> true : header -> {
          if (!verifyCommitted(file, segment, salt.get(), header)) {
            return false;
          }
          index.addEntry(header);
          return true;
        });
        if (unsealedIndex == null && damagedIndex == NO_DAMAGE
            && scanner.getTail().getIndex() == Math.min(endIndex, request.maxIndex())) {
          maintenance.saveRebuiltIndex(directory, index);
        }
      }
    }
  }

  /**
   * Returns whether the frame of a sealed segment is followed by an unbroken chain up to a committed entry. Only the
   * frames of a term that ends in the segment need a read, which ends at the next point of a stored index.
   */
  private boolean verifyCommitted(FileHandle file, Segment segment, int salt, EntryHeader header) throws IOException {
    CommittedTerms terms = segment.getCommittedTerms();
    if (terms.isCommitted(header)) {
      return true;
    }
    Segment next = directory.findSegmentFrom(segment.getStartIndex() + 1);
    if (next == null) {
      return true;
    }
    terms.addPosition(next.getStart().position());
    List<LogPosition> termEnds = new ArrayList<>();
    try (SegmentScanner scanner = new SegmentScanner(file, sharedIndex, context.allocator(), segment, salt,
        header.getTailAfter(), SparseIndex.INTERVAL_BYTES)) {
      for (EntryHeader last = header; !terms.isCommitted(last);) {
        Entry entry = scanner.readEntry();
        if (entry == null) {
          return false;
        }
        if (entry.header().term() != last.term()) {
          termEnds.add(last.getTailAfter().position());
        }
        last = entry.header();
      }
    }
    termEnds.forEach(terms::addPosition);
    return true;
  }

  private void collectEntries(SegmentScanner scanner, long endIndex, FrameCheck frameCheck)
      throws IOException {
    for (nextIndex = scanner.getTail().getIndex() + 1; nextIndex <= Math.min(endIndex,
        request.maxIndex()); nextIndex++) {
      if (request.target().key() == ReadTarget.Key.POSITION) {
        long remainingBytes = request.target().value() + request.maxBytes() - scanner.getTail().bytePosition();
        if (remainingBytes <= 0 && !entries.isEmpty()) {
          return;
        }
        scanner.setReadAheadBytes(remainingBytes + LAST_ENTRY_BYTES);
      } else if (!entries.isEmpty() && entryBytes >= request.maxBytes() / 2 && !scanner.isNextFrameBuffered()) {
        // Most of another transfer would exceed maxBytes and be discarded.
        return;
      }
      Entry entry = scanner.readEntry();
      if (entry == null || !frameCheck.acceptFrame(entry.header())) {
        damagedIndex = nextIndex;
        return;
      }
      if (!entries.isEmpty() && request.target().exceedsLimit(entry.header(), entryBytes, request.maxBytes())) {
        return;
      }
      if (!entries.isEmpty() || request.target().selects(entry.header())) {
        entries.add(entry.retain());
        entryBytes += request.verifyMetadata() && scanner.isLastEntryShared()
            ? Math.max(entry.getSize(), MIN_SCRUBBED_ENTRY_BYTES)
            : entry.getSize();
      }
    }
  }

  private SparseIndex loadIndex(Segment segment, boolean reload) throws IOException {
    SparseIndex index = reload ? null : indexCache.getIndex(segment);
    if (index == null) {
      Path path = directory.getPath(segment.getStartIndex(), LogDirectory.INDEX_SUFFIX);
      List<LogTail> points = SparseIndex.FORMAT.readFile(context.fileSystem(), path)
          .filter(stored -> stored.start().equals(segment.getStart())).map(SparseIndex.Stored::points)
          .orElse(List.of());
      points.forEach(point -> segment.getCommittedTerms().addPosition(point.position()));
      index = new SparseIndex(segment.getStart(), points);
      indexCache.putIndex(segment, index);
    }
    return index;
  }
}
