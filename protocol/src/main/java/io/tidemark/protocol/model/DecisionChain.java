package io.tidemark.protocol.model;

import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.Names;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The hash chain of a log's decisions. It needs no cluster, so an exported chain verifies offline.
 *
 * <p>
 * The hash input is each component before {@code hash}, in declaration order, as a netstring ({@code LENGTH:UTF-8,}).
 * Numbers are decimal and enum constants are their names. A list or map is its size followed by its elements, a map in
 * the order of its keys; a snapshot is its components.
 */
public final class DecisionChain {
  /** The text is part of the hash, so it never changes. */
  private static final Pattern EXPIRY_REASON = Pattern.compile("decisions up to (\\d{1,18}) are removed");

  private DecisionChain() {}

  /** Returns the value that {@code decision.hash()} must have. */
  public static String computeHash(Decision decision) {
    MessageDigest digest = Checksums.createSha256();
    addFields(digest, decision.decisionId(), decision.type(), decision.timeMillis(), decision.actor(),
        decision.subject(), decision.reason(), decision.previousFloorOffset(), decision.floorOffset(),
        decision.freedBytes(), decision.checkpoints().size());
    new TreeMap<>(decision.checkpoints()).forEach((name, offset) -> addFields(digest, name, offset));
    addFields(digest, decision.snapshots().size());
    for (SnapshotInfo snapshot : decision.snapshots()) {
      addFields(digest, snapshot.snapshotId(), snapshot.form(), snapshot.kind(), snapshot.offset(),
          snapshot.sizeBytes(), snapshot.sha256(), snapshot.uri(), snapshot.timeMillis(), snapshot.actor());
    }
    addFields(digest, decision.replicasLeftBehind().size());
    decision.replicasLeftBehind().forEach(nodeId -> addFields(digest, nodeId));
    addFields(digest, decision.previousHash());
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Returns {@code decision} with its computed hash. */
  public static Decision addHash(Decision decision) {
    return new Decision(decision.decisionId(), decision.type(), decision.timeMillis(), decision.actor(),
        decision.subject(), decision.reason(), decision.previousFloorOffset(), decision.floorOffset(),
        decision.freedBytes(), decision.checkpoints(), decision.snapshots(), decision.replicasLeftBehind(),
        decision.previousHash(), computeHash(decision));
  }

  /** Describes the first defect of a run of consecutive decisions; empty if the run is an unaltered part of a chain. */
  public static Optional<String> findDefect(Iterable<Decision> decisions) {
    Decision previous = null;
    for (Decision decision : decisions) {
      String subject = "decision " + decision.decisionId();
      if (!computeHash(decision).equals(decision.hash())) {
        return Optional.of(subject + " does not match its hash " + Names.quote(decision.hash()));
      }
      if (previous != null && (decision.decisionId() != previous.decisionId() + 1
          || !decision.previousHash().equals(previous.hash()))) {
        return Optional.of(subject + " does not follow decision " + previous.decisionId());
      }
      previous = decision;
    }
    return Optional.empty();
  }

  /** Describes the decisions that are missing before {@code decisions}, unless one of these records their expiry. */
  public static Optional<String> findMissingStart(List<Decision> decisions) {
    long lastMissingId = decisions.get(0).decisionId() - 1;
    long lastExpiredId = decisions.stream().filter(decision -> decision.type() == Decision.Type.DECISION_EXPIRY)
        .map(decision -> EXPIRY_REASON.matcher(decision.reason())).filter(Matcher::find)
        .mapToLong(matcher -> Long.parseLong(matcher.group(1))).max().orElse(0);
    return lastMissingId > lastExpiredId
        ? Optional.of("decisions " + (lastExpiredId + 1) + " to " + lastMissingId + " are missing, and no "
            + "decision_expiry record accounts for them")
        : Optional.empty();
  }

  private static void addFields(MessageDigest digest, Object... values) {
    for (Object value : values) {
      byte[] bytes = value.toString().getBytes(StandardCharsets.UTF_8);
      digest.update((bytes.length + ":").getBytes(StandardCharsets.UTF_8));
      digest.update(bytes);
      digest.update((byte) ',');
    }
  }
}
