package io.tidemark.archive;

import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys of one instance of a log: one history of one log id under one setting of {@code archive-uri}. Numbers are
 * padded, so that names sort in their order.
 */
public record ArchiveKeys(String logName, String instance) {
  /** The epoch of a fork is random, because two histories repeat each other's indexes. */
  public static final long MIN_FORK_EPOCH = 1L << 48;

  private static final Pattern NUMBERED_NAME = Pattern.compile("([0-8]\\d{18})-([0-8]\\d{18})(-.*)?");

  /** The two numbers with which the name of an object begins. */
  public record Name(String text, long first, long second) {}

  public static ArchiveKeys create(String logName, String clusterId, long logId, long epoch) {
    return new ArchiveKeys(logName, clusterId + "-" + logId + "-" + epoch);
  }

  /** Returns the instance that holds the object {@code key}. */
  static ArchiveKeys parseOwner(String key) {
    String[] segments = key.split("/", -1);
    return new ArchiveKeys(segments[0], segments[1]);
  }

  /** Returns those of {@code names} that {@link #formatName} has made. */
  public static List<Name> parseNames(List<String> names) {
    return names.stream().map(NUMBERED_NAME::matcher).filter(Matcher::matches)
        .map(name -> new Name(name.group(), Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))).toList();
  }

  public static String formatName(long first, long second) {
    return String.format(Locale.ROOT, "%019d-%019d", first, second);
  }

  /** Returns the id of the log that wrote this instance. */
  long getLogId() {
    return Long.parseLong(instance.substring(getClusterId().length() + 1, instance.lastIndexOf('-')));
  }

  long getEpoch() {
    return Long.parseLong(instance.substring(instance.lastIndexOf('-') + 1));
  }

  /** Returns the id of the cluster that wrote this instance. */
  public String getClusterId() {
    return instance.replaceFirst("-\\d+-\\d+$", "");
  }

  /** Returns the directory of entries and index nodes, named by their last index and the uploading leader's term. */
  public String getEntryDirectory() {
    return getDirectory() + "entries/";
  }

  /** Returns the directory of manifests, named by term and sequence number, so that the newest is the last. */
  public String getManifestDirectory() {
    return getDirectory() + "manifests/";
  }

  /** Returns the directory of stored snapshots, named by offset and id. */
  public String getSnapshotDirectory() {
    return getDirectory() + "snapshots/";
  }

  /** Returns the directory of decision pages, named by their index. */
  public String getDecisionDirectory() {
    return getDirectory() + "decisions/";
  }

  /** Returns the directory of {@link RestorePoint}s, named by the index up to which they keep objects from deletion. */
  public String getRestoreDirectory() {
    return getDirectory() + "restores/";
  }

  /** Returns the directory of the {@link ManifestWriter}s that have claimed the instance before its first manifest. */
  String getWriterDirectory() {
    return getDirectory() + "writers/";
  }

  /** Returns the directory of the {@link SweepMarks} of a retired instance. */
  String getSweepDirectory() {
    return getDirectory() + "sweeps/";
  }

  /** Returns whether the cluster {@code clusterId} wrote this instance. */
  public boolean isOfCluster(String clusterId) {
    return getClusterId().equals(clusterId);
  }

  /** Returns the key of the object which states that the instance has stored a manifest. */
  public String getStartKey() {
    return getDirectory() + "started";
  }

  /** Returns the key of the {@link Retirement}. */
  String getRetirementKey() {
    return getDirectory() + "retired";
  }

  /** Returns the key of the object by which that generation of the log states that it has left this archive. */
  public String formatEndKey(long generationId) {
    return getDirectory() + "ended-" + Long.toHexString(generationId);
  }

  /** {@code attemptId} is random, so that a late write of a failed attempt replaces nothing. */
  public String formatEntryKey(long lastIndex, long term, int level, long attemptId) {
    return getEntryDirectory() + formatName(lastIndex, term) + "-" + level + "-" + Long.toHexString(attemptId);
  }

  public String formatSnapshotKey(SnapshotInfo snapshot) {
    return getSnapshotDirectory() + formatName(snapshot.offset(), snapshot.snapshotId()) + "-" + snapshot.sha256();
  }

  /** {@code hash} is that of the page's last decision. */
  public String formatDecisionKey(long pageIndex, String hash) {
    return getDecisionDirectory() + formatName(pageIndex, 0) + "-" + hash;
  }

  private String getDirectory() {
    return logName + "/" + instance + "/";
  }
}
