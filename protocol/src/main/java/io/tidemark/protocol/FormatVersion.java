package io.tidemark.protocol;

/**
 * The versions of stored and replicated data. docs/reference/formats.md says when a node, a cluster and a log change
 * theirs.
 */
public final class FormatVersion {
  /** The format of release 0.1.0. */
  public static final int V1 = 1;
  /** The format of release 0.2.0. */
  public static final int V2 = 2;
  /** The format of release 0.3.0. */
  public static final int V3 = 3;
  /** The format of release 0.4.0. */
  public static final int V4 = 4;
  /** The format of release 0.5.0. */
  public static final int V5 = 5;
  /** The newest format that this release reads and writes. */
  public static final int CURRENT = V5;

  private FormatVersion() {}

  /** Returns the version that a decoded field stands for. Release 0.1.0 omits such fields, so they decode as 0. */
  public static int fromField(int fieldValue) {
    return Math.max(V1, fieldValue);
  }
}
