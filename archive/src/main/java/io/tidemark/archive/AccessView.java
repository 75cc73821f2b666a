package io.tidemark.archive;

import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What one manifest or {@link SiteAccess} shows of a cluster's rights, and how that compares with other views. */
final class AccessView {
  private final ArchivedAccess access;
  private final long timeMillis;
  /** Empty for a view of the whole site. */
  private final Optional<String> logName;
  private final Set<Grant> grants;
  private final Set<ArchivedAccess.Token> tokens;
  private final Set<String> users;

  AccessView(Manifest manifest) {
    this(manifest.access(), manifest.timeMillis(), Optional.of(Partitions.getLogName(manifest.keys().logName())));
  }

  AccessView(SiteAccess site) {
    this(site.access(), site.timeMillis(), Optional.empty());
  }

  AccessView(ArchivedAccess access, long timeMillis, Optional<String> logName) {
    this.access = access;
    this.timeMillis = timeMillis;
    this.logName = logName;
    grants = Set.copyOf(access.grants());
    tokens = Set.copyOf(access.tokens());
    users = grants.stream().map(Grant::user).collect(Collectors.toSet());
  }

  /**
   * Returns the grants of {@code sources} on {@code logNames} that no later one of {@code views} lacks although it
   * would show them, and likewise the tokens and quotas of their users.
   */
  static ArchivedAccess mergeViews(List<AccessView> sources, List<AccessView> views, Set<String> logNames) {
    List<Grant> grants = sources.stream().flatMap(view -> view.access.grants().stream()).distinct()
        .filter(grant -> logNames.contains(grant.logPattern()) || grant.logPattern().endsWith(Grant.WILDCARD)
            && logNames.stream().anyMatch(name -> Grant.matchesPattern(grant.logPattern(), name)))
        .filter(grant -> {
          List<AccessView> contradicting =
              views.stream().filter(view -> view.coversGrant(grant) && !view.grants.contains(grant)).toList();
          return sources.stream().anyMatch(source -> source.grants.contains(grant)
              && contradicting.stream().noneMatch(view -> view.mayBeLaterThan(source)));
        }).toList();
    Set<String> users = grants.stream().map(Grant::user).collect(Collectors.toSet());
    List<ArchivedAccess.Token> tokens = sources.stream().flatMap(view -> view.access.tokens().stream()).distinct()
        .filter(token -> users.contains(token.user()) && sources.stream()
            .anyMatch(source -> source.tokens.contains(token) && views.stream().noneMatch(view -> !view.tokens
                .contains(token) && view.mayBeLaterThan(source) && view.coversUserOf(source, token.user()))))
        .toList();
    return new ArchivedAccess(grants, tokens,
        users.stream().sorted().flatMap(user -> findLatestQuota(sources, user).stream()).toList());
  }

  /**
   * Returns {@code merged} without the grants that only manifests of release 0.3.0 from before the last upload show,
   * and without the tokens that only those grants need. Such a log may have been idle, or have missed a revocation.
   */
  static ArchivedAccess omitUnverified(ArchivedAccess merged, List<AccessView> views) {
    long lastMillis = views.stream().mapToLong(AccessView::getTimeMillis).max().orElse(0);
    Set<Grant> verified = views.stream()
        .filter(view -> !view.access.clusterUuid().isEmpty() || view.timeMillis == lastMillis)
        .flatMap(view -> view.grants.stream()).collect(Collectors.toSet());
    List<Grant> grants = merged.grants().stream().filter(verified::contains).toList();
    Set<String> users = grants.stream().map(Grant::user).collect(Collectors.toSet());
    return new ArchivedAccess(grants,
        merged.tokens().stream().filter(token -> users.contains(token.user())).toList(), merged.quotas());
  }

  ArchivedAccess getAccess() {
    return access;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  private static Optional<Quota> findLatestQuota(List<AccessView> sources, String user) {
    return sources.stream().filter(view -> view.coversUser(user))
        .sorted(Comparator.comparingLong(AccessView::getTimeMillis))
        .reduce((earlier, later) -> earlier.mayBeLaterThan(later) && !later.mayBeLaterThan(earlier) ? earlier : later)
        .flatMap(view -> view.access.quotas().stream().filter(quota -> quota.user().equals(user)).findAny());
  }

  /**
   * Within one cluster the versions decide, because a node that is cut off uploads old rights late. If a disk restore
   * has set the position back, each view may be later than the other, so only what both show counts.
   */
  private boolean mayBeLaterThan(AccessView other) {
    if (!access.clusterUuid().isEmpty() && access.clusterUuid().equals(other.access.clusterUuid())) {
      return access.position() > other.access.position()
          || other.access.changeMillis() > 0 && access.changeMillis() > other.access.changeMillis();
    }
    // Another cluster's site lacks the grants on the logs that it never had.
    return timeMillis > other.timeMillis && (logName.isPresent() || other.access.clusterUuid().isEmpty());
  }

  private boolean coversGrant(Grant grant) {
    return logName.map(name -> Grant.matchesPattern(grant.logPattern(), name)).orElse(true);
  }

  private boolean coversUser(String user) {
    return logName.isEmpty() || users.contains(user);
  }

  /** A manifest that has lost a user's grants does not show whether the tokens were revoked with them. */
  private boolean coversUserOf(AccessView source, String user) {
    return coversUser(user) || source.logName.isPresent()
        && source.grants.stream().anyMatch(grant -> grant.user().equals(user) && coversGrant(grant));
  }
}
