package io.tidemark.client.internal;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The routes of a client, by log id. A client does not learn of most deletions, so it keeps only the newest routes
 * unconditionally. An older one lasts while a session or reader holds it, because it gets new locations through here.
 */
final class RouteTable {
  static final int MAX_RETAINED_COUNT = 8192;

  private final Map<Long, LogRoute> retainedRoutes = new LinkedHashMap<>();
  private final Map<Long, WeakReference<LogRoute>> olderRoutes = new HashMap<>();
  private int sweepThreshold = MAX_RETAINED_COUNT;

  /** Returns a view of the newest routes. */
  Map<Long, LogRoute> getRetainedRoutes() {
    return retainedRoutes;
  }

  LogRoute getOrCreateRoute(long logId, Supplier<LogRoute> createRoute) {
    LogRoute route = retainedRoutes.get(logId);
    if (route == null) {
      WeakReference<LogRoute> older = olderRoutes.remove(logId);
      route = Objects.requireNonNullElseGet(older == null ? null : older.get(), createRoute);
      retainedRoutes.put(logId, route);
      if (retainedRoutes.size() > MAX_RETAINED_COUNT) {
        releaseOldestRoute();
      }
    }
    return route;
  }

  void stopProbing() {
    retainedRoutes.values().forEach(LogRoute::stopProbing);
    olderRoutes.values().stream().map(WeakReference::get).filter(Objects::nonNull).forEach(LogRoute::stopProbing);
  }

  private void releaseOldestRoute() {
    Long logId = retainedRoutes.keySet().iterator().next();
    olderRoutes.put(logId, new WeakReference<>(retainedRoutes.remove(logId)));
    if (olderRoutes.size() > sweepThreshold) {
      olderRoutes.values().removeIf(reference -> reference.get() == null);
      sweepThreshold = Math.max(MAX_RETAINED_COUNT, 2 * olderRoutes.size());
    }
  }
}
