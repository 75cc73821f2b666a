package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Cluster;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.KafkaMember;
import io.tidemark.server.catalog.KafkaMembership;
import io.tidemark.server.metadata.MetadataLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the members of all groups in the metadata log, from which the next coordinator loads them. Before format 4 it
 * stores nothing. Used on the coordinator's loop, which is that of the metadata log.
 */
final class MembershipStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipStore.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  /** Keeps a record below {@link CatalogRecord#MAX_ENCODED_BYTES}. */
  private static final int MAX_CHANGES_PER_RECORD = 256;

  /** The coordinator's memory. */
  interface Contents {
    List<KafkaMember> listMembers();

    void restoreMembers(Collection<KafkaMember> members);

    /** Called when another node may have become the coordinator. */
    void discardMembers();
  }

  private final Cluster cluster;
  private final MetadataLog metadataLog;
  private final KafkaMembership stored;
  private final Contents contents;
  private final Generations generations;
  private final List<CompletableFuture<Boolean>> waiters = new ArrayList<>();
  /** Identifies this node's current period as the coordinator. */
  private long token;
  private long sequence;
  private boolean isLoaded;
  private boolean hasStoredToken;
  private boolean isBusy;
  /** The last write may still take effect, so only a later one makes the stored members known. */
  private boolean hasUnknownOutcome;

  MembershipStore(Cluster cluster, MetadataLog metadataLog, Contents contents, Generations generations) {
    this.cluster = cluster;
    this.metadataLog = metadataLog;
    this.contents = contents;
    this.generations = generations;
    stored = metadataLog.getCatalog().getKafkaMembership();
    token = cluster.createToken();
  }

  boolean isLoaded() {
    return isLoaded;
  }

  /** Completes with true once this node has the previous coordinator's members, or with false if it is not the next. */
  CompletableFuture<Boolean> awaitLoad() {
    return isLoaded && isCurrent() ? CompletableFuture.completedFuture(true) : awaitStore();
  }

  /** Completes with true once the current members are stored, or with false if this node is not the coordinator. */
  CompletableFuture<Boolean> awaitStore() {
    var waiter = new CompletableFuture<Boolean>();
    waiters.add(waiter);
    if (waiters.size() == 1) {
      cluster.getEventLoop().execute(this::runNextStep);
    }
    return waiter;
  }

  /** Also call it periodically, which repeats a failed step and stores the changes that nothing waits for. */
  void runNextStep() {
    if (!isLoaded && !isBusy && waiters.isEmpty() && stored.getMembersById().isEmpty()) {
      return;
    }
    if (!isCurrent()) {
      resign();
    } else if (isBusy) {
      return;
    } else if (!isLoaded || needsToken()) {
      runStep(this::loadMembers, 0);
    } else if (hasStoredToken) {
      storeChanges();
    } else {
      completeWaiters(waiters.size(), true);
    }
  }

  private boolean isCurrent() {
    return cluster.isCoordinator() && (!hasStoredToken || stored.getCoordinatorToken() == token);
  }

  private boolean needsToken() {
    return !hasStoredToken && metadataLog.getCatalog().getFormatVersion() >= FormatVersion.V4;
  }

  private void resign() {
    if (isLoaded || isBusy) {
      token = cluster.createToken();
      isLoaded = false;
      hasStoredToken = false;
      isBusy = false;
      contents.discardMembers();
    }
    completeWaiters(waiters.size(), false);
  }

  /** Runs {@code step}, which returns what to do once it has succeeded, and then answers the first waiters. */
  private void runStep(Supplier<CompletableFuture<Runnable>> step, int waiterCount) {
    isBusy = true;
    long stepToken = token;
    CompletableFuture.completedFuture(step).thenCompose(Supplier::get).whenCompleteAsync((onSuccess, error) -> {
      if (stepToken != token) {
        return;
      }
      isBusy = false;
      if (error != null) {
        LOGGER.info("cannot store the members of Kafka groups, retrying: {}", error.toString());
        return;
      }
      onSuccess.run();
      if (isCurrent()) {
        completeWaiters(waiterCount, true);
      }
      if (!waiters.isEmpty()) {
        runNextStep();
      }
    }, cluster.getEventLoop());
  }

  /** The record fences the previous coordinator, so its members are final once the catalog includes it. */
  private CompletableFuture<Runnable> loadMembers() {
    var start = new CatalogRecord.KafkaCoordinatorStarted(token);
    return metadataLog.readCurrentCatalog(CALL_TIMEOUT)
        .thenCompose(_ -> needsToken()
            ? metadataLog.appendRecord(start, CALL_TIMEOUT).thenApply(_ -> true)
            : CompletableFuture.completedFuture(false))
        .thenApply(isStored -> () -> {
          isLoaded = true;
          hasStoredToken = isStored;
          generations.restoreMaxGeneration(stored.getMaxGeneration(), cluster.getEventLoop().getTimeMillis());
          contents.restoreMembers(stored.getMembersById().values());
        });
  }

  private void storeChanges() {
    Set<String> removedIds = new HashSet<>(stored.getMembersById().keySet());
    List<KafkaMember> changed = new ArrayList<>();
    for (KafkaMember member : contents.listMembers()) {
      removedIds.remove(member.memberId());
      if (!member.equals(stored.getMembersById().get(member.memberId()))) {
        changed.add(member);
      }
    }
    if (changed.isEmpty() && removedIds.isEmpty() && !hasUnknownOutcome
        && generations.getMaxGeneration() == stored.getMaxGeneration()) {
      completeWaiters(waiters.size(), true);
      return;
    }
    hasUnknownOutcome = true;
    runStep(() -> appendChanges(token, changed, List.copyOf(removedIds)), waiters.size());
  }

  private CompletableFuture<Runnable> appendChanges(long writerToken, List<KafkaMember> changed,
      List<String> removedIds) {
    int changedCount = Math.min(changed.size(), MAX_CHANGES_PER_RECORD);
    int removedCount = Math.min(removedIds.size(), MAX_CHANGES_PER_RECORD - changedCount);
    var change = new CatalogRecord.KafkaMembersChanged(writerToken, ++sequence, generations.getMaxGeneration(),
        changed.subList(0, changedCount), removedIds.subList(0, removedCount));
    return metadataLog.appendRecord(change, CALL_TIMEOUT)
        .thenCompose(_ -> changedCount == changed.size() && removedCount == removedIds.size()
            ? CompletableFuture.completedFuture(() -> hasUnknownOutcome = false)
            : appendChanges(writerToken, changed.subList(changedCount, changed.size()),
                removedIds.subList(removedCount, removedIds.size())));
  }

  /** A waiter's continuation may add another, which then needs a step of its own. */
  private void completeWaiters(int count, boolean isStored) {
    List<CompletableFuture<Boolean>> completed = List.copyOf(waiters.subList(0, count));
    waiters.subList(0, count).clear();
    completed.forEach(waiter -> waiter.complete(isStored));
  }
}
