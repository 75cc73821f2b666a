package io.tidemark.protocol.model;

import io.tidemark.protocol.Names;
import java.util.Arrays;
import java.util.Locale;

/** What a user may do with a log. No right implies another. Encoded by ordinal: add new rights at the end. */
public enum Right {
  /** Open sessions and append records. */
  APPEND,
  /** Read records and fetch snapshots. */
  READ,
  /** Register, open, move, rewind and unregister a consumer. */
  CHECKPOINT,
  /** Publish snapshots. */
  SNAPSHOT,
  /** Create, change, trim and delete the log, evict its consumers, operate its replicas and grant rights on it. */
  ADMIN;

  /**
   * Returns the right with this name, in any letter case.
   *
   * @throws IllegalArgumentException if there is none
   */
  public static Right parse(String text) {
    return Arrays.stream(values()).filter(right -> right.name().equalsIgnoreCase(text.strip())).findFirst()
        .orElseThrow(() -> new IllegalArgumentException("right " + Names.quote(text) + " is not one of "
            + Arrays.stream(values()).map(Right::getKey).toList()));
  }

  /** Returns the name as users write it. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
