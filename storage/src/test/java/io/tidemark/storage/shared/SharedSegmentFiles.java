package io.tidemark.storage.shared;

import io.tidemark.core.log.Entry;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes files with the layout of a shared segment, for tests in other packages. */
public final class SharedSegmentFiles {
  private SharedSegmentFiles() {}

  public static void writeFile(StorageContext context, Path path, long logId, int epoch, List<Entry> entries)
      throws IOException {
    try (var appender = new SharedSegmentAppender(context, new SharedSegment(path, new SharedSegment.Header(0, 1)))) {
      entries.forEach(entry -> appender.addEntry(logId, epoch, entry));
      appender.flush();
    }
  }
}
