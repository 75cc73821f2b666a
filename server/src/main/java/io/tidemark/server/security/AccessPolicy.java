package io.tidemark.server.security;

import io.tidemark.core.state.CommandDeduplicationTable;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Revocations;
import io.tidemark.protocol.model.Right;
import io.tidemark.protocol.model.TokenInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The grants, tokens and quotas after a prefix of the metadata log. Any thread reads it without a lock. */
final class AccessPolicy {
  private static final int REMEMBERED_REQUEST_COUNT = 1024;
  private static final int REMEMBERED_RESTORE_COUNT = 64;

  /** A token as it is stored. */
  record StoredToken(TokenInfo info, String hash) {}

  /** The whole policy. Its encoding is a disk format. */
  record Image(long nextOffset, List<Grant> grants, List<StoredToken> tokens, List<Long> recentRequests,
      CommandDeduplicationTable.Image stampedRequests, List<Quota> quotas, long changeMillis, boolean suspended,
      List<Long> suspensionTokens, Optional<UpgradeGrants> upgradeGrants,
      Optional<RevocationHistory.Image> revocations) {}

  /** The grants that allowed every snapshot kind until the first record of format 4, at {@code timeMillis}. */
  record UpgradeGrants(long timeMillis, List<Grant> grants) {}

  /** All of a user's grants with a wildcard share one key, so a check scans only those and one log's. */
  private record Key(String user, String logName) {
    static Key of(Grant grant) {
      return new Key(grant.user(), grant.logPattern().endsWith(Grant.WILDCARD) ? Grant.WILDCARD : grant.logPattern());
    }
  }

  private final Map<Key, Set<Grant>> grants = new ConcurrentHashMap<>();
  private final Map<String, StoredToken> tokens = new ConcurrentHashMap<>();
  private final Map<String, Quota> quotas = new ConcurrentHashMap<>();
  private final Set<Long> recentRequests = new LinkedHashSet<>();
  /** Only the records that have a {@code firstIndex}, which every node has applied by the same rules. */
  private final CommandDeduplicationTable stampedRequests = new CommandDeduplicationTable(REMEMBERED_REQUEST_COUNT);
  private final RevocationHistory revocations = new RevocationHistory();
  private long nextOffset;
  /** The time of the last change, made to rise. Unlike the offset, it orders changes across a restore of the disks. */
  private long changeMillis;
  private int grantCount;
  private volatile boolean suspended;
  /** Those of the restores for which the rights have been suspended, oldest first. */
  private volatile List<Long> suspensionTokens = List.of();
  private volatile Optional<UpgradeGrants> upgradeGrants = Optional.empty();

  /**
   * Replaces the policy. A right that both have never lapses. The image of an older release shows a suspension only by
   * its {@link SuspensionTokens}.
   */
  synchronized void restoreImage(Image image) {
    List<Long> recoveredTokens = image.suspensionTokens().isEmpty()
        ? image.recentRequests().stream().filter(SuspensionTokens::isTagged).toList()
        : List.of();
    boolean isSuspended = image.suspended() || !recoveredTokens.isEmpty()
        && !recoveredTokens.contains(SuspensionTokens.getReceiptToken(recoveredTokens.getLast()));
    suspended |= isSuspended;
    nextOffset = image.nextOffset();
    changeMillis = image.changeMillis();
    Set<Grant> keptGrants = Set.copyOf(image.grants());
    createImage().grants().stream().filter(grant -> !keptGrants.contains(grant)).forEach(this::removeGrant);
    tokens.values().retainAll(Set.copyOf(image.tokens()));
    recentRequests.clear();
    image.grants().forEach(this::addGrant);
    image.tokens().forEach(token -> tokens.put(token.info().tokenId(), token));
    image.quotas().forEach(quota -> quotas.put(quota.user(), quota));
    quotas.values().retainAll(Set.copyOf(image.quotas()));
    recentRequests.addAll(image.recentRequests());
    stampedRequests.restoreImage(image.stampedRequests());
    suspended = isSuspended;
    suspensionTokens = limitTokens(
        Stream.concat(image.suspensionTokens().stream(),
            recoveredTokens.stream().map(SuspensionTokens::clearReceiptBit)));
    upgradeGrants = image.upgradeGrants();
    revocations.restoreImage(image.revocations().orElse(new RevocationHistory.Image(nextOffset, List.of())));
  }

  /** Returns the offset that follows the last applied record. */
  synchronized long getNextOffset() {
    return nextOffset;
  }

  synchronized Image createImage() {
    return new Image(nextOffset, grants.values().stream().flatMap(Set::stream).toList(), List.copyOf(tokens.values()),
        List.copyOf(recentRequests), stampedRequests.createImage(), List.copyOf(quotas.values()), changeMillis,
        suspended, suspensionTokens, upgradeGrants, Optional.of(revocations.createImage()));
  }

  synchronized Revocations listRevocations() {
    return revocations.listRevocations(nextOffset);
  }

  /**
   * Applies the record at {@code offset}, and returns false if it or its request may have been applied before, or its
   * sender has lost the right.
   */
  synchronized boolean applyRecord(long offset, AccessRecord record, int catalogFormat) {
    AccessChange change = record.getEffectiveChange();
    // A snapshot of an older release has the token of a suspension, but not its effect.
    boolean isRepeated = change instanceof AccessChange.SuspendRights(long restoreId)
        ? hasRecordedRestore(restoreId)
        : findCachedResponse(record.token(), record.firstIndex()).isPresent();
    // Nodes can differ in a suspension that an older release has skipped, so no grant or token may depend on it.
    boolean refusesSenders = suspended && change instanceof AccessChange.ConfirmRights;
    if (offset < nextOffset || isRepeated
        || record.sender().filter(sender -> refusesSenders || !isAllowed(sender, change)).isPresent()) {
      return false;
    }
    if (catalogFormat >= FormatVersion.V4 && upgradeGrants.isEmpty()) {
      upgradeGrants = Optional.of(new UpgradeGrants(record.timeMillis(), grants.values().stream().flatMap(Set::stream)
          .filter(grant -> grant.right() == Right.ADMIN
              || grant.right() == Right.CHECKPOINT && grant.consumerPattern().equals(Grant.WILDCARD))
          .toList()));
    }
    recentRequests.add(record.token());
    if (record.firstIndex() > 0) {
      stampedRequests.cacheResponse(record.token(), Response.DONE, offset + 1);
    }
    nextOffset = offset + 1;
    changeMillis = Math.max(changeMillis + 1, record.timeMillis());
    if (recentRequests.size() > REMEMBERED_REQUEST_COUNT) {
      recentRequests.remove(recentRequests.iterator().next());
    }
    if (!record.isReceipt()) {
      revocations.recordChange(offset, change);
    }
    switch (change) {
      case AccessChange.AddGrant add -> addGrant(add.grant());
      case AccessChange.RemoveGrant remove -> removeGrant(remove.grant());
      case AccessChange.RollBackGrant rollback -> removeGrant(rollback.grant());
      case AccessChange.AddToken add -> {
        String tokenId = Tokens.getTokenId(add.hash());
        long expiresMillis = add.lifetimeMillis() == 0 ? 0 : record.timeMillis() + add.lifetimeMillis();
        tokens.putIfAbsent(tokenId,
            new StoredToken(new TokenInfo(tokenId, add.user(), record.timeMillis(), expiresMillis), add.hash()));
      }
      case AccessChange.RemoveToken remove -> tokens.remove(remove.tokenId());
      case AccessChange.SetQuota set -> {
        Quota unlimited = Quota.createUnlimited(set.user());
        Quota quota = set.applyTo(quotas.getOrDefault(set.user(), unlimited));
        quotas.compute(set.user(), (_, _) -> quota.equals(unlimited) ? null : quota);
      }
      case AccessChange.RemoveQuota remove -> quotas.remove(remove.user());
      case AccessChange.SuspendRights suspension -> suspendRights(suspension.restoreId());
      case AccessChange.ConfirmRights _ -> suspended = false;
    }
    return true;
  }

  synchronized boolean hasRights() {
    return grantCount + tokens.size() > 0;
  }

  boolean isSuspended() {
    return suspended;
  }

  /** Returns the suspension token of the last restore, if the rights are suspended. */
  synchronized Optional<Long> findUnconfirmedRestore() {
    return suspended && !suspensionTokens.isEmpty() ? Optional.of(suspensionTokens.getLast()) : Optional.empty();
  }

  boolean hasRecordedRestore(long restoreId) {
    return suspensionTokens.contains(SuspensionTokens.getSuspensionToken(restoreId));
  }

  /** Returns whether the user could publish every kind at that time, which no snapshot before format 4 records. */
  boolean wasUnrestrictedAtUpgrade(String user, String logOrPartition, long timeMillis) {
    return upgradeGrants.filter(upgrade -> timeMillis <= upgrade.timeMillis()).stream()
        .flatMap(upgrade -> upgrade.grants().stream()).anyMatch(grant -> grant.user().equals(user)
            && Grant.matchesPattern(grant.logPattern(), Partitions.getLogName(logOrPartition)));
  }

  /** Returns whether this policy has a grant or a token that {@code other} lacks. */
  boolean hasRightsBeyond(AccessPolicy other) {
    return !other.tokens.keySet().containsAll(tokens.keySet())
        || !grants.values().stream().flatMap(Set::stream).allMatch(other::containsGrant);
  }

  /** Returns the answer to a request that must not be applied, because it has been or may have been. */
  synchronized Optional<Response> findCachedResponse(long requestToken, long firstIndex) {
    return recentRequests.contains(requestToken)
        ? Optional.of(Response.DONE)
        : stampedRequests.findCachedResponse(requestToken, firstIndex);
  }

  /** Returns the number of grants, tokens and quotas. */
  synchronized int getEntryCount() {
    return grantCount + tokens.size() + quotas.size();
  }

  @Nullable
  Quota findQuota(String user) {
    return quotas.get(user);
  }

  Optional<StoredToken> findToken(String tokenId) {
    return Optional.ofNullable(tokens.get(tokenId));
  }

  boolean containsGrant(Grant grant) {
    return grants.getOrDefault(Key.of(grant), Set.of()).contains(grant);
  }

  /** Returns whether the user's grants include {@code permission}. */
  boolean isGranted(String user, Permission permission) {
    return switch (permission) {
      case Permission.Authenticated _ -> true;
      case Permission.NodeOnly _ -> false;
      case Permission.ProxyOnly _ -> false;
      case Permission.Either either -> isGranted(user, either.first()) || isGranted(user, either.second());
      case Permission.Describe describe -> hasGrant(user, describe.logName(), _ -> true);
      case Permission.AnyCheckpoint needed -> !listCheckpointPatterns(user, needed.consumerName()).isEmpty();
      case Permission.SharedCheckpoint needed -> {
        List<String> otherPatterns = listCheckpointPatterns(needed.otherUser(), needed.consumerName());
        yield listCheckpointPatterns(user, needed.consumerName()).stream().anyMatch(pattern -> otherPatterns.stream()
            .anyMatch(other -> Grant.matchesPattern(pattern, other) || Grant.matchesPattern(other, pattern)));
      }
      case Permission.LogRight needed -> hasGrant(user, needed.logName(), grant -> grant.right() == needed.right()
          && Grant.matchesPattern(grant.consumerPattern(), needed.consumerName()));
    };
  }

  List<String> listGrantedUsers() {
    return grants.keySet().stream().map(Key::user).distinct().toList();
  }

  /** The grants on a partitioned log cover its partitions. */
  boolean hasGrant(String user, String logOrPartition, Predicate<Grant> condition) {
    String logName = Partitions.getLogName(logOrPartition);
    for (String keyName : List.of(logName, Grant.WILDCARD)) {
      for (Grant grant : grants.getOrDefault(new Key(user, keyName), Set.of())) {
        if (Grant.matchesPattern(grant.logPattern(), logName) && condition.test(grant)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the patterns of the logs on which the user may move a consumer of that name. */
  private List<String> listCheckpointPatterns(String user, String consumerName) {
    return grants.values().stream().flatMap(Set::stream)
        .filter(grant -> grant.user().equals(user) && grant.right() == Right.CHECKPOINT
            && Grant.matchesPattern(grant.consumerPattern(), consumerName))
        .map(Grant::logPattern).toList();
  }

  private boolean isAllowed(AccessRecord.Sender sender, AccessChange change) {
    Identity identity = sender.identity();
    return (identity.tokenId().isEmpty() || tokens.containsKey(identity.tokenId()))
        && (!sender.needsGrant() || isGranted(identity.name(), Permissions.forChange(change)));
  }

  private void suspendRights(long restoreId) {
    long token = SuspensionTokens.getSuspensionToken(restoreId);
    suspended |= hasRights() && !recentRequests.contains(SuspensionTokens.getReceiptToken(token));
    suspensionTokens = limitTokens(Stream.concat(suspensionTokens.stream(), Stream.of(token)));
  }

  private static List<Long> limitTokens(Stream<Long> oldestFirst) {
    List<Long> all = oldestFirst.distinct().toList();
    return all.stream().skip(Math.max(0, all.size() - REMEMBERED_RESTORE_COUNT)).toList();
  }

  private void addGrant(Grant grant) {
    if (grants.computeIfAbsent(Key.of(grant), _ -> ConcurrentHashMap.newKeySet()).add(grant)) {
      grantCount++;
    }
  }

  private void removeGrant(Grant grant) {
    grants.computeIfPresent(Key.of(grant), (_, keyGrants) -> {
      if (keyGrants.remove(grant)) {
        grantCount--;
      }
      return keyGrants.isEmpty() ? null : keyGrants;
    });
  }
}
