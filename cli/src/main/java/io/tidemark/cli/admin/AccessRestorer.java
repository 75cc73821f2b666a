package io.tidemark.cli.admin;

import io.tidemark.archive.AccessRestore;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.Manifest;
import io.tidemark.cli.command.Output;
import io.tidemark.client.AccessAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.message.AccessList;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Revocations;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a cluster the archived rights on restored logs, and reports each on standard error. It can be repeated. */
final class AccessRestorer {
  private static final String NOT_CURRENT = "a later upload, or this cluster, no longer has it";
  private static final String UNVERIFIED = "it may have been revoked, since the archive's latest rights are damaged or "
      + "release 0.3.0 stored none; to restore all such rights, repeat the command with --confirm-rights";
  private static final String RESTORED_BEFORE = "it was revoked after an earlier restore";
  private static final String REVOKED = "this cluster has revoked it, or a right that overlaps it";
  private static final String REVOCATIONS_UNKNOWN =
      "this cluster no longer knows all its revocations since the restore; grant it again if it is valid";
  private static final String LOG_MISSING = "this cluster has no log of that name that is known as the restored one";

  private final boolean confirmsRights;
  private final TidemarkClient client;
  private final AccessAdmin admin;
  private final AccessRestore restore;
  private final Output output;
  /** Those of earlier commands. */
  private final List<AccessRestore.Omission> omissions;
  private final long metadataOffset;

  AccessRestorer(TidemarkClient client, ArchiveReader reader, Output output, boolean confirmsRights) {
    this.confirmsRights = confirmsRights;
    this.output = output;
    this.client = client;
    admin = client.getAccess();
    AccessList access = admin.listAccess();
    restore = new AccessRestore(reader, client.getAdmin().describeCluster().clusterId(), access.clusterUuid());
    omissions = restore.listOmissions();
    metadataOffset = getRevocations(access).nextOffset();
  }

  /**
   * Restores the grants on the logs of {@code manifests}, and their users' tokens and quotas. Returns the rights that
   * await a confirmation, for {@link #recordLogOmission}.
   */
  ArchivedAccess restoreSiteAccess(List<Manifest> manifests) {
    if (confirmsRights) {
      confirmSiteAccess(manifests.stream().map(manifest -> Partitions.getLogName(manifest.keys().logName()))
          .collect(Collectors.toSet()));
    }
    AccessRestore.Selection selection = selectAccess(manifests);
    if (selection.archived().grants().isEmpty()) {
      return ArchivedAccess.EMPTY;
    }
    printTime(selection);
    AccessList existing = admin.listAccess();
    List<ArchivedAccess> earlier = restore.listRestoredAccess();
    restoreGrants(selection, existing, earlier, UnaryOperator.identity());
    restoreQuotas(selection, existing, earlier);
    restoreTokens(selection, existing, earlier);
    restore.recordRestoredAccess(selection.current());
    restore.recordOmission(new AccessRestore.Omission(selection.getUnconfirmed(), 0, metadataOffset));
    return selection.getUnconfirmed();
  }

  /** Records that a confirmation may give the grants of {@code unconfirmed} on {@code log}, but on no successor. */
  void recordLogOmission(ArchivedAccess unconfirmed, Response.LogLocation log) {
    restore.recordOmission(new AccessRestore.Omission(limitAccess(unconfirmed, Partitions.getLogName(log.name())),
        log.logId(), metadataOffset));
  }

  /** Restores the grants on an existing log that its restore omitted as unconfirmed. Returns whether there were any. */
  boolean confirmLogAccess(String logName) {
    List<Grant> grants = listOmittedGrants(logName::equals);
    restoreConfirmed(grants, List.of());
    return !grants.isEmpty();
  }

  /** {@code pendingNames} are the logs that this command restores next, with their grants. */
  private void confirmSiteAccess(Set<String> pendingNames) {
    List<Grant> omitted =
        omissions.stream().flatMap(omission -> omission.access().grants().stream()).distinct().toList();
    // The prefixes come first, since a copy for each of their logs would survive their revocation.
    restoreConfirmed(omitted.stream().filter(grant -> grant.logPattern().endsWith(Grant.WILDCARD)).toList(),
        omissions.stream().flatMap(omission -> omission.access().tokens().stream()).distinct().toList());
    Set<Grant> onRestoredLogs = new LinkedHashSet<>(listOmittedGrants(_ -> true));
    restoreConfirmed(List.copyOf(onRestoredLogs), List.of());
    omitGranted(omitted).stream()
        .filter(grant -> !grant.logPattern().endsWith(Grant.WILDCARD) && !onRestoredLogs.contains(grant)
            && !pendingNames.contains(grant.logPattern()))
        .forEach(grant -> printOmission(describeGrant(grant), LOG_MISSING));
  }

  /** Returns the omitted grants on the restored logs that still exist, and whose name passes {@code nameFilter}. */
  private List<Grant> listOmittedGrants(Predicate<String> nameFilter) {
    Set<Long> logIds = client.getAdmin().listLogs().stream()
        .filter(log -> nameFilter.test(Partitions.getLogName(log.name()))).map(Response.LogLocation::logId)
        .collect(Collectors.toSet());
    return omissions.stream().filter(omission -> logIds.contains(omission.logId()))
        .flatMap(omission -> omission.access().grants().stream()).distinct().toList();
  }

  /** Returns those of {@code grants} that no grant of the cluster covers. */
  private List<Grant> omitGranted(List<Grant> grants) {
    List<Grant> existing = admin.listAccess().grants();
    return grants.stream().filter(grant -> existing.stream().noneMatch(other -> other.coversGrant(grant))).toList();
  }

  private void restoreConfirmed(List<Grant> grants, List<ArchivedAccess.Token> tokens) {
    var access = new ArchivedAccess(omitGranted(grants), tokens, List.of());
    var selection = new AccessRestore.Selection(access, access, access, 0);
    AccessList existing = admin.listAccess();
    List<ArchivedAccess> earlier = restore.listRestoredAccess();
    restoreGrants(selection, existing, earlier, UnaryOperator.identity());
    restoreTokens(selection, existing, earlier);
    restore.recordRestoredAccess(access);
  }

  /** Returns only the grants of {@code access} on {@code logName}, each limited to it. */
  private static ArchivedAccess limitAccess(ArchivedAccess access, String logName) {
    return new ArchivedAccess(
        access.grants().stream().filter(grant -> Grant.matchesPattern(grant.logPattern(), logName))
            .map(grant -> limitGrant(grant, logName)).distinct().toList(),
        List.of(), List.of());
  }

  private static Grant limitGrant(Grant grant, String logName) {
    return new Grant(grant.user(), grant.right(), logName, grant.consumerPattern());
  }

  /**
   * Restores the grants on one log, each limited to that log, unless the cluster has the grant itself. The argument of
   * {@code createLog} adds them, and must run just before the request for the log, because a restore cannot be
   * repeated once the log exists. They are rolled back if the request is refused.
   */
  void restoreLogAccess(Manifest manifest, Function<Runnable, Response.LogLocation> createLog) {
    AccessRestore.Selection selection = selectAccess(List.of(manifest));
    if (selection.archived().grants().isEmpty()) {
      var _ = createLog.apply(() -> {});
      return;
    }
    printTime(selection);
    String logName = Partitions.getLogName(manifest.keys().logName());
    UnaryOperator<Grant> limitToLog = grant -> limitGrant(grant, logName);
    List<Grant> added = new ArrayList<>();
    Response.LogLocation log;
    try {
      log = createLog.apply(
          () -> added.addAll(restoreGrants(selection, admin.listAccess(), restore.listRestoredAccess(), limitToLog)));
    } catch (RuntimeException e) {
      if (RestoreCommands.isRefusal(e) && !added.isEmpty()) {
        rollBackGrants(added);
      }
      throw e;
    }
    restore.recordRestoredAccess(limitAccess(selection.current(), logName));
    recordLogOmission(selection.getUnconfirmed(), log);
  }

  private void rollBackGrants(List<Grant> added) {
    added.forEach(admin::rollBackGrant);
    added.forEach(grant -> printOmission(describeGrant(grant), "the log was not restored"));
  }

  /** Returns the grants that the cluster has revoked, and has not granted again. */
  private List<Grant> listRevokedGrants(AccessList existing, Set<Grant> earlierGrants) {
    Revocations revocations = getRevocations(existing);
    List<Grant> revoked = new ArrayList<>(revocations.grants().stream().map(Revocations.RevokedGrant::grant).toList());
    if (revocations.fromOffset() > 0) {
      // The history is incomplete, but a restored grant that the cluster lacks was revoked too.
      revoked.addAll(omitGranted(List.copyOf(earlierGrants)));
    }
    revoked.removeAll(Set.copyOf(existing.grants()));
    return revoked;
  }

  private AccessRestore.Selection selectAccess(List<Manifest> manifests) {
    AccessRestore.Selection selection = restore.selectAccess(manifests);
    return confirmsRights ? selection.confirmRights() : selection;
  }

  /** Returns the grants that it has added. */
  private List<Grant> restoreGrants(AccessRestore.Selection selection, AccessList existing,
      List<ArchivedAccess> earlier,
      UnaryOperator<Grant> limitGrant) {
    Set<Grant> existingGrants = Set.copyOf(existing.grants());
    Set<Grant> currentGrants = Set.copyOf(selection.current().grants());
    Set<Grant> earlierGrants = earlier.stream().flatMap(access -> access.grants().stream()).collect(Collectors.toSet());
    Revocations revocations = getRevocations(existing);
    List<Grant> revokedGrants = listRevokedGrants(existing, earlierGrants);
    List<Grant> added = new ArrayList<>();
    for (Grant archived : selection.archived().grants()) {
      Grant grant = limitGrant.apply(archived);
      if (existingGrants.contains(archived) || existingGrants.contains(grant)) {
        continue;
      }
      Optional<String> conflict = findConflict(revocations, revokedGrants.stream().anyMatch(grant::overlapsGrant),
          omitted -> omitted.grants().stream().anyMatch(grant::overlapsGrant));
      if (!currentGrants.contains(archived)) {
        printOmission(describeGrant(archived),
            selection.unrefuted().grants().contains(archived) ? UNVERIFIED : NOT_CURRENT);
      } else if (earlierGrants.contains(archived) || earlierGrants.contains(grant)) {
        printOmission(describeGrant(archived), RESTORED_BEFORE);
      } else if (conflict.isPresent()) {
        printOmission(describeGrant(archived), conflict.get());
      } else {
        admin.addGrant(grant);
        output.printNotice("Restored " + describeGrant(grant) + ".");
        added.add(grant);
      }
    }
    return added;
  }

  private void restoreQuotas(AccessRestore.Selection selection, AccessList existing, List<ArchivedAccess> earlier) {
    Set<String> decidedUsers =
        Stream.concat(existing.quotas().stream(), earlier.stream().flatMap(access -> access.quotas().stream()))
            .map(Quota::user).collect(Collectors.toSet());
    for (Quota quota : selection.current().quotas()) {
      if (!decidedUsers.contains(quota.user())) {
        admin.setQuota(quota);
        output.printNotice("Restored the quota of user " + quota.user() + ".");
      }
    }
  }

  private void restoreTokens(AccessRestore.Selection selection, AccessList existing, List<ArchivedAccess> earlier) {
    Set<String> existingIds = existing.tokens().stream().map(token -> token.tokenId()).collect(Collectors.toSet());
    Set<ArchivedAccess.Token> currentTokens = Set.copyOf(selection.current().tokens());
    Set<String> earlierHashes = earlier.stream().flatMap(access -> access.tokens().stream())
        .map(ArchivedAccess.Token::hash).collect(Collectors.toSet());
    Revocations revocations = getRevocations(existing);
    for (ArchivedAccess.Token token : selection.archived().tokens()) {
      String tokenId = Tokens.getTokenId(token.hash());
      String description = "token " + tokenId + " of user " + token.user();
      Optional<Duration> validity = Optional.of(token.expiresMillis()).filter(millis -> millis != 0)
          .map(millis -> Duration.ofMillis(millis - System.currentTimeMillis()));
      if (existingIds.contains(tokenId) || !validity.map(Duration::isPositive).orElse(true)) {
        continue;
      }
      Optional<String> conflict = findConflict(revocations, revocations.tokenIds().contains(tokenId),
          omitted -> omitted.tokens().contains(token));
      if (!currentTokens.contains(token)) {
        printOmission(description, selection.unrefuted().tokens().contains(token) ? UNVERIFIED : NOT_CURRENT);
      } else if (earlierHashes.contains(token.hash())) {
        printOmission(description, RESTORED_BEFORE);
      } else if (conflict.isPresent()) {
        printOmission(description, conflict.get());
      } else {
        admin.importToken(token.user(), token.hash(), validity);
        output.printNotice("Restored " + description + ".");
      }
    }
  }

  /**
   * Returns why a right must be omitted. If an earlier restore omitted it, the operator may have granted and revoked it
   * since, which only a complete history of revocations shows.
   */
  private Optional<String> findConflict(Revocations revocations, boolean isRevoked,
      Predicate<ArchivedAccess> containsRight) {
    if (isRevoked) {
      return Optional.of(REVOKED);
    }
    return omissions.stream().filter(omission -> omission.metadataOffset() < revocations.fromOffset())
        .filter(omission -> containsRight.test(omission.access())).findAny()
        .map(_ -> REVOCATIONS_UNKNOWN);
  }

  private static Revocations getRevocations(AccessList access) {
    return access.revocations().orElse(Revocations.NONE);
  }

  private void printTime(AccessRestore.Selection selection) {
    output.printNotice("The archive shows the rights until " + Instant.ofEpochMilli(selection.timeMillis())
        + ". Repeat any later revocation that this cluster lacks.");
  }

  private void printOmission(String description, String reason) {
    output.printNotice("Omitted " + description + ": " + reason + ".");
  }

  private static String describeGrant(Grant grant) {
    return "the right '" + grant.right().getKey() + "' of user " + grant.user() + " on '" + grant.logPattern() + "'"
        + (grant.consumerPattern().isEmpty() ? "" : " for consumer '" + grant.consumerPattern() + "'");
  }
}
