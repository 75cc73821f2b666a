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
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a cluster the archived rights on restored logs, and reports each on standard error. It can be repeated. */
final class AccessRestorer {
  private static final String NOT_CURRENT = "a later upload, or this cluster, no longer has it";
  private static final String UNVERIFIED = "it may have been revoked, since the archive's latest rights are damaged or "
      + "release 0.3.0 stored none; to restore all such rights, repeat the command with --confirm-rights";
  private static final String RESTORED_BEFORE = "it was revoked after an earlier restore";

  private final boolean confirmsRights;
  private final AccessAdmin admin;
  private final AccessRestore restore;
  private final Output output;

  AccessRestorer(TidemarkClient client, ArchiveReader reader, Output output, boolean confirmsRights) {
    this.confirmsRights = confirmsRights;
    this.output = output;
    admin = client.getAccess();
    restore =
        new AccessRestore(reader, client.getAdmin().describeCluster().clusterId(), admin.listAccess().clusterUuid());
  }

  /** Restores the grants on the logs of {@code manifests}, and their users' tokens and quotas. */
  void restoreSiteAccess(List<Manifest> manifests) {
    if (confirmsRights) {
      restoreConfirmed(restore.readUnconfirmedAccess());
    }
    AccessRestore.Selection selection = selectAccess(manifests);
    if (selection.archived().grants().isEmpty()) {
      return;
    }
    printTime(selection);
    AccessList existing = admin.listAccess();
    List<ArchivedAccess> earlier = restore.listRestoredAccess();
    restoreGrants(selection, existing, earlier, UnaryOperator.identity());
    restoreQuotas(selection, existing, earlier);
    restoreTokens(selection, existing, earlier);
    restore.recordRestoredAccess(selection.current());
    restore.recordUnconfirmedAccess(selection.getUnconfirmed());
  }

  /** Restores the grants on an existing log that its restore omitted as unconfirmed. Returns whether there were any. */
  boolean confirmLogAccess(String logName) {
    ArchivedAccess access = limitAccess(restore.readUnconfirmedAccess(), logName);
    restoreConfirmed(access);
    return !access.grants().isEmpty();
  }

  private void restoreConfirmed(ArchivedAccess access) {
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
   * Restores the grants on one log, each limited to that log, unless the cluster has the grant itself. They precede
   * {@code createLog}, because a restore cannot be repeated once the log exists, and are revoked if it is refused.
   */
  void restoreLogAccess(Manifest manifest, Runnable createLog) {
    AccessRestore.Selection selection = selectAccess(List.of(manifest));
    if (selection.archived().grants().isEmpty()) {
      createLog.run();
      return;
    }
    printTime(selection);
    String logName = Partitions.getLogName(manifest.keys().logName());
    UnaryOperator<Grant> limitToLog = grant -> limitGrant(grant, logName);
    List<Grant> added = restoreGrants(selection, admin.listAccess(), restore.listRestoredAccess(), limitToLog);
    try {
      createLog.run();
    } catch (RuntimeException e) {
      if (RestoreCommands.isRefusal(e)) {
        added.forEach(admin::removeGrant);
        added.forEach(grant -> printOmission(describeGrant(grant), "the log was not restored"));
      }
      throw e;
    }
    restore.recordRestoredAccess(limitAccess(selection.current(), logName));
    restore.recordUnconfirmedAccess(limitAccess(selection.getUnconfirmed(), logName));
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
    List<Grant> added = new ArrayList<>();
    for (Grant archived : selection.archived().grants()) {
      Grant grant = limitGrant.apply(archived);
      if (existingGrants.contains(archived) || existingGrants.contains(grant)) {
        continue;
      }
      if (!currentGrants.contains(archived)) {
        printOmission(describeGrant(archived),
            selection.unrefuted().grants().contains(archived) ? UNVERIFIED : NOT_CURRENT);
      } else if (earlierGrants.contains(archived) || earlierGrants.contains(grant)) {
        printOmission(describeGrant(archived), RESTORED_BEFORE);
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
    for (ArchivedAccess.Token token : selection.archived().tokens()) {
      String tokenId = Tokens.getTokenId(token.hash());
      String description = "token " + tokenId + " of user " + token.user();
      Optional<Duration> validity = Optional.of(token.expiresMillis()).filter(millis -> millis != 0)
          .map(millis -> Duration.ofMillis(millis - System.currentTimeMillis()));
      if (existingIds.contains(tokenId) || !validity.map(Duration::isPositive).orElse(true)) {
        continue;
      }
      if (!currentTokens.contains(token)) {
        printOmission(description, selection.unrefuted().tokens().contains(token) ? UNVERIFIED : NOT_CURRENT);
      } else if (earlierHashes.contains(token.hash())) {
        printOmission(description, RESTORED_BEFORE);
      } else {
        admin.importToken(token.user(), token.hash(), validity);
        output.printNotice("Restored " + description + ".");
      }
    }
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
