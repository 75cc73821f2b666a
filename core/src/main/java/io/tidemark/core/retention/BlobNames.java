package io.tidemark.core.retention;

import java.util.OptionalLong;
import java.util.regex.Pattern;

/** The names under which a replica stores the bytes of snapshots and decision pages. */
public final class BlobNames {
  private static final String SNAPSHOT_PREFIX = "snapshot-";
  private static final String PAGE_PREFIX = "decisions-";
  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

  private BlobNames() {}

  public static String formatSnapshotName(long snapshotId) {
    return SNAPSHOT_PREFIX + snapshotId;
  }

  public static String formatPageName(long pageIndex) {
    return PAGE_PREFIX + pageIndex;
  }

  public static OptionalLong parseSnapshotId(String name) {
    return parseNumber(name, SNAPSHOT_PREFIX);
  }

  public static OptionalLong parsePageIndex(String name) {
    return parseNumber(name, PAGE_PREFIX);
  }

  private static OptionalLong parseNumber(String name, String prefix) {
    return name.startsWith(prefix) && NUMBER.matcher(name.substring(prefix.length())).matches()
        ? OptionalLong.of(Long.parseLong(name.substring(prefix.length())))
        : OptionalLong.empty();
  }
}
