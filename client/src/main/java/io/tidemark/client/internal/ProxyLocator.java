package io.tidemark.client.internal;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the read proxy that a client's subscriptions use: one on its host, or else one in its rack. A proxy is selected
 * only once it has answered a ping, so that no reader leaves a working source for an unreachable one.
 */
final class ProxyLocator {
  /** How long subscriptions wait for a search before they start on the replicas. */
  private static final long SEARCH_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_SEARCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);
  /** The searches after a failure that keep the lowest interval. */
  private static final int FREQUENT_SEARCH_COUNT = 20;

  private final ClientContext context;
  private final Set<Runnable> watchers = new LinkedHashSet<>();
  /** The proxies of the latest search that have not failed since, the best first. */
  private final Deque<Address> candidates = new ArrayDeque<>();
  private final Timer searchTimer;
  private final Timer waitTimer;
  private List<Address> sameHostAddresses = List.of();
  private @Nullable Address selected;
  private long searchIntervalNanos = MIN_SEARCH_INTERVAL_NANOS;
  private int remainingFrequentSearchCount;
  private boolean searching;

  ProxyLocator(ClientContext context, EventLoop loop) {
    this.context = context;
    searchTimer = new Timer(loop, this::searchProxies);
    waitTimer = new Timer(loop, this::notifyWatchers);
  }

  /** Runs {@code watcher} after each search. Searches are repeated while there are watchers. */
  void addWatcher(Runnable watcher) {
    watchers.add(watcher);
    if (!searching && !searchTimer.isScheduled()) {
      waitTimer.scheduleIfIdle(SEARCH_WAIT_NANOS);
      searchProxies();
    }
  }

  void removeWatcher(Runnable watcher) {
    watchers.remove(watcher);
  }

  /** Returns whether a subscription without a source should wait for the next call of its watcher. */
  boolean isSelectionPending() {
    return waitTimer.isScheduled();
  }

  @Nullable
  Address getSelectedProxy() {
    return selected;
  }

  boolean isOnSameHost(Address proxy) {
    return sameHostAddresses.contains(proxy);
  }

  /**
   * Makes searches frequent, so that readers return while the proxy still caches their next record. After a connection
   * loss, the next candidate replaces the proxy until a search finds it again.
   */
  void reportFailure(Address proxy, boolean isConnectionLoss) {
    if (searchTimer.isScheduled() && searchIntervalNanos > MIN_SEARCH_INTERVAL_NANOS) {
      searchTimer.reschedule(MIN_SEARCH_INTERVAL_NANOS);
    }
    searchIntervalNanos = MIN_SEARCH_INTERVAL_NANOS;
    remainingFrequentSearchCount = FREQUENT_SEARCH_COUNT;
    if (isConnectionLoss && proxy.equals(selected)) {
      selected = null;
      if (!searching) {
        candidates.remove(proxy);
        waitTimer.scheduleIfIdle(SEARCH_WAIT_NANOS);
        searching = true;
        searchTimer.cancel();
        context.loop.execute(this::pingCandidate);
      }
    }
  }

  void close() {
    searchTimer.cancel();
    waitTimer.cancel();
  }

  private void searchProxies() {
    List<Address> contacts = context.rankContacts();
    if (watchers.isEmpty() || contacts.isEmpty()) {
      selected = null;
      return;
    }
    searching = true;
    var search = new NodeRequest.ProxySearch(true, context.options.getRack());
    sendRequest(contacts.get(0), new NodeRequest.DescribeCluster(Optional.of(search)), response -> {
      if (response instanceof ReadResponse.ProxyList list) {
        sameHostAddresses = list.sameHostAddresses().isEmpty() ? sameHostAddresses : list.sameHostAddresses();
        candidates.clear();
        context.copyShuffled(list.proxies()).stream().map(ProxyInfo::address)
            .sorted(Comparator.<Address, Boolean>comparing(proxy -> !list.sameHostAddresses().contains(proxy))
                .thenComparing(proxy -> !proxy.equals(selected)))
            .forEachOrdered(candidates::add);
        // A node lacks a running proxy for a moment after either was paused or started. Its ping decides then.
        if (selected != null && !candidates.contains(selected) && list.sameHostAddresses().isEmpty()) {
          candidates.addFirst(selected);
        }
      }
      pingCandidate();
    });
  }

  private void pingCandidate() {
    Address candidate = candidates.peek();
    if (candidate == null) {
      finishSearch(null);
      return;
    }
    sendRequest(candidate, new NodeRequest.Ping(), response -> {
      if (response instanceof Failure) {
        candidates.remove(candidate);
        pingCandidate();
      } else {
        finishSearch(candidate);
      }
    });
  }

  private void finishSearch(@Nullable Address proxy) {
    selected = proxy;
    searching = false;
    searchTimer.reschedule(searchIntervalNanos);
    if (remainingFrequentSearchCount > 0) {
      remainingFrequentSearchCount--;
    } else {
      searchIntervalNanos = Math.min(2 * searchIntervalNanos, MAX_SEARCH_INTERVAL_NANOS);
    }
    waitTimer.cancel();
    notifyWatchers();
  }

  private void sendRequest(Address address, NodeRequest request, Consumer<Response> onResponse) {
    if (!context.isClosed()) {
      context.connections.send(address, request, List.of(), (response, unused) -> onResponse.accept(response))
          .setTimeout(REQUEST_TIMEOUT_NANOS);
    }
  }

  private void notifyWatchers() {
    List.copyOf(watchers).forEach(Runnable::run);
  }
}
