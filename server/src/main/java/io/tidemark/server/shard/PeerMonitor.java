package io.tidemark.server.shard;

import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Exchanges heartbeats with the nodes that this one shares logs with: one stream for each pair, whatever the number of
 * logs. A peer is <em>up</em> while the two hear each other. The heartbeats also say which logs sleep, and then stand
 * in for those logs' own heartbeats. Only liveness depends on them. Thread-safe.
 */
public final class PeerMonitor {
  /** Receives the transitions of watched peers on the monitor's event loop. A peer that restarts goes down and up. */
  public interface Listener {
    void onPeerChanged(int nodeId, boolean up);
  }

  private final Shard shard;
  private final EventLoop eventLoop;
  private final long processNonce;
  private final long intervalNanos;
  private final Map<Integer, PeerState> peers = new ConcurrentSkipListMap<>();
  private final Map<Integer, PeerState> activePeers = new TreeMap<>();
  private final Map<Object, Set<Integer>> nodeIdsByWatcher = new HashMap<>();
  private final Map<Long, Runnable> sleepListeners = new ConcurrentHashMap<>();
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final Set<Integer> urgentNodeIds = new TreeSet<>();
  private boolean timerScheduled;
  private boolean closed;

  /** A peer is down after {@code timeout} of silence, plus at most a third of that. */
  public PeerMonitor(Shard shard, Duration timeout) {
    this.shard = shard;
    eventLoop = shard.eventLoop();
    processNonce = shard.random().nextLong() | 1;
    intervalNanos = timeout.toNanos() / PeerState.MAX_MISSED_INTERVALS;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public boolean isUp(int nodeId) {
    PeerState peer = peers.get(nodeId);
    return peer != null && peer.isUp();
  }

  /** Returns the watched peers whose last reported transition was to down. */
  public List<Integer> listDownPeers() {
    return peers.entrySet().stream().filter(peer -> peer.getValue().isReportedDown()).map(Map.Entry::getKey).toList();
  }

  /** Returns the term in which a peer that is up says that it leads the log and lets it sleep, or 0. */
  public long getSleepTerm(int nodeId, long logId) {
    PeerState peer = peers.get(nodeId);
    return peer == null ? 0 : peer.getSleepTerm(logId);
  }

  /**
   * Replaces the nodes that are watched under {@code key}; an empty set removes the key.
   *
   * @param onChanged runs on the monitor's event loop once they are watched, and after each transition of one of them
   */
  public void watchPeers(Object key, Set<Integer> nodeIds, Runnable onChanged) {
    eventLoop.execute(() -> {
      Set<Integer> previous = nodeIds.isEmpty() ? nodeIdsByWatcher.remove(key) : nodeIdsByWatcher.put(key, nodeIds);
      if (previous != null) {
        previous.forEach(nodeId -> getPeer(nodeId).watchers.remove(key));
      }
      for (int nodeId : new TreeSet<>(nodeIds)) {
        getPeer(nodeId).watchers.put(key, onChanged);
        activatePeer(nodeId);
      }
      onChanged.run();
    });
  }

  /** Sets what runs, on the monitor's event loop, when a peer's announcement for the log changes. */
  public void addSleepListener(long logId, Runnable listener) {
    sleepListeners.put(logId, listener);
  }

  public void removeSleepListener(long logId, Runnable listener) {
    sleepListeners.remove(logId, listener);
  }

  /**
   * Tells followers that this node leads the log in {@code term} and sends no more heartbeats for it, or with 0 that
   * they must expect them again. The first is sent at once, because their election timeouts are running.
   */
  public void announceSleep(long logId, long term, Set<Integer> followerIds) {
    eventLoop.execute(() -> {
      for (int nodeId : followerIds) {
        PeerState peer = getPeer(nodeId);
        peer.announceSleep(logId, term);
        if (term != 0 && peer.isUp()) {
          requestHeartbeat(nodeId);
        }
      }
    });
  }

  public void submitHeartbeat(int nodeId, PeerMessage.NodeHeartbeat heartbeat) {
    eventLoop.dispatch(() -> handleHeartbeat(nodeId, heartbeat));
  }

  /** Reports that the connection which carried the peer's heartbeats has closed. */
  public void submitDisconnection(int nodeId) {
    eventLoop.dispatch(() -> {
      PeerState peer = getPeer(nodeId);
      peer.markUnheard();
      if (peer.isUp()) {
        reportTransition(nodeId, peer, false);
      }
    });
  }

  public void close() {
    eventLoop.execute(() -> closed = true);
  }

  private void handleHeartbeat(int nodeId, PeerMessage.NodeHeartbeat heartbeat) {
    PeerState peer = getPeer(nodeId);
    boolean isNewContact = !peer.isHeard() || peer.getNonce() != heartbeat.nonce();
    if (isNewContact && peer.isUp()) {
      reportTransition(nodeId, peer, false);
    }
    if (closed || !peer.acceptHeartbeat(heartbeat, processNonce)) {
      return;
    }
    if (peer.isNeeded()) {
      activatePeer(nodeId);
    }
    if (activePeers.containsKey(nodeId)) {
      boolean up = heartbeat.heardNonce() == processNonce;
      if (isNewContact || (up && !peer.isUp())) {
        requestHeartbeat(nodeId);
      }
      if (up != peer.isUp()) {
        reportTransition(nodeId, peer, up);
      }
    } else {
      peer.suspend();
    }
    for (long logId : heartbeat.sleepTerms().keySet()) {
      sleepListeners.getOrDefault(logId, () -> {}).run();
    }
  }

  private PeerState getPeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, _ -> new PeerState());
  }

  private void activatePeer(int nodeId) {
    if (activePeers.put(nodeId, getPeer(nodeId)) == null) {
      requestHeartbeat(nodeId);
      scheduleInterval();
    }
  }

  /** Sends a heartbeat after the queued tasks, so that their announcements share it. */
  private void requestHeartbeat(int nodeId) {
    if (urgentNodeIds.add(nodeId) && urgentNodeIds.size() == 1) {
      eventLoop.execute(() -> {
        urgentNodeIds.forEach(this::sendHeartbeat);
        urgentNodeIds.clear();
      });
    }
  }

  private void sendHeartbeat(int nodeId) {
    PeerLink link = closed ? null : shard.findLink(nodeId);
    if (link != null) {
      link.send(getPeer(nodeId).createHeartbeat(processNonce), List.of());
    }
  }

  private void scheduleInterval() {
    if (!timerScheduled && !closed && !activePeers.isEmpty()) {
      timerScheduled = true;
      eventLoop.schedule(computeDelayNanos(), this::completeInterval);
    }
  }

  /**
   * All nodes send at the same instants of the wall clock, so one wakeup receives many heartbeats. Whatever that clock
   * does, the delay is between 1/2 and 3/2 of the interval.
   */
  private long computeDelayNanos() {
    long phaseNanos = Math.floorMod(TimeUnit.MILLISECONDS.toNanos(eventLoop.getTimeMillis()), intervalNanos);
    return intervalNanos - phaseNanos + (phaseNanos > intervalNanos / 2 ? intervalNanos : 0);
  }

  private void completeInterval() {
    timerScheduled = false;
    for (int nodeId : List.copyOf(activePeers.keySet())) {
      PeerState peer = getPeer(nodeId);
      peer.countInterval();
      if (peer.isUp() ? !peer.isHeard() : peer.isOverdue() && !peer.isReportedDown()) {
        reportTransition(nodeId, peer, false);
      }
      // The last heartbeat tells the peer that no reply is required.
      sendHeartbeat(nodeId);
      if (!peer.isNeeded()) {
        activePeers.remove(nodeId);
        peer.suspend();
      }
    }
    scheduleInterval();
  }

  private void reportTransition(int nodeId, PeerState peer, boolean up) {
    peer.setUp(up);
    if (!closed && !peer.watchers.isEmpty()) {
      peer.watchers.values().forEach(Runnable::run);
      listeners.forEach(listener -> listener.onPeerChanged(nodeId, up));
    }
  }
}
