package io.tidemark.server.peer;

import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.server.cluster.ClusterClock;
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
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The node's failure detector. It exchanges heartbeats with the nodes that this one shares logs with: one stream for
 * each pair, whatever the number of logs. A peer is <em>up</em> while the two hear each other. The heartbeats also say
 * which logs sleep, and then stand in for those logs' own heartbeats. Only liveness depends on them. Thread-safe.
 *
 * <p>
 * Regular heartbeats are infrequent, because they are most of an idle node's work. A peer whose heartbeat is late, or
 * for which a log waits, is <em>probed</em>: it must answer within about the timeout of a log that is awake.
 */
public final class PeerHealth {
  private static final long INTERVAL_NANOS = Duration.ofMillis(800).toNanos();
  private static final long MIN_PROBE_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
  /** A timer that fires this much before an instant of the wall clock counts for that instant. */
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  /** Is told about the peers that it watches, on the monitor's event loop. */
  public interface Watcher {
    /**
     * Runs once the peers are watched, and after each transition of one. A peer that restarts goes down and up.
     *
     * @param isLoss whether the cause is that a peer went down
     */
    void onPeersChanged(boolean isLoss);
  }

  private final PeerLinks links;
  private final PeerProbes probes;
  private final ClusterClock clock;
  private final EventLoop eventLoop;
  private final long processNonce;
  private final long probeIntervalNanos;
  private final Map<Integer, PeerState> peers = new ConcurrentSkipListMap<>();
  private final Map<Integer, PeerState> activePeers = new TreeMap<>();
  private final Map<Object, Set<Integer>> nodeIdsByWatcher = new HashMap<>();
  private final Map<Long, Runnable> sleepListeners = new ConcurrentHashMap<>();
  private final Set<Integer> urgentNodeIds = new TreeSet<>();
  private final PeerActivity activity = new PeerActivity();
  private final LoopWatchdog loopWatchdog = new LoopWatchdog();
  private EventLoop.@Nullable Timer timer;
  private long timerDueNanos;
  private long nextHeartbeatNanos;
  private boolean closed;

  /** A probed peer is down after {@code electionTimeout} without an answer, but no less than 500 ms. */
  public PeerHealth(EventLoop eventLoop, PeerLinks links, ClusterClock clock, RandomGenerator random,
      Duration electionTimeout, PeerProbes probes) {
    this.probes = probes;
    this.eventLoop = eventLoop;
    this.links = links;
    this.clock = clock;
    processNonce = random.nextLong() | 1;
    probeIntervalNanos = Math.max(MIN_PROBE_TIMEOUT_NANOS, electionTimeout.toNanos()) / PeerState.MAX_PROBE_COUNT;
    nextHeartbeatNanos = eventLoop.getNanoTime();
  }

  public boolean isUp(int nodeId) {
    PeerState peer = peers.get(nodeId);
    return peer != null && peer.isUp();
  }

  /** Returns whether the peer is watched, and its last reported transition was to down. */
  public boolean isDown(int nodeId) {
    PeerState peer = peers.get(nodeId);
    return peer != null && peer.isReportedDown();
  }

  public PeerActivity getActivity() {
    return activity;
  }

  public PeerProbes getProbes() {
    return probes;
  }

  /** Returns the watched peers whose last reported transition was to down. */
  public List<Integer> listDownPeers() {
    return peers.keySet().stream().filter(this::isDown).toList();
  }

  /** Returns the term in which a peer that is up says that it leads the log and lets it sleep, or 0. */
  public long getSleepTerm(int nodeId, long logId) {
    PeerState peer = peers.get(nodeId);
    return peer == null ? 0 : peer.getSleepTerm(logId);
  }

  /** Returns the peers for which {@link #getSleepTerm} is not 0. A deposed leader can be among them. */
  public List<Integer> listSleepingLeaders(long logId) {
    return peers.keySet().stream().filter(nodeId -> getSleepTerm(nodeId, logId) != 0).toList();
  }

  /** Replaces the nodes that are watched under {@code key}; an empty set removes the key. */
  public void watchPeers(Object key, Set<Integer> nodeIds, Watcher watcher) {
    eventLoop.execute(() -> {
      Set<Integer> previous = nodeIds.isEmpty() ? nodeIdsByWatcher.remove(key) : nodeIdsByWatcher.put(key, nodeIds);
      if (previous != null) {
        previous.forEach(nodeId -> getPeer(nodeId).watchers.remove(key));
      }
      for (int nodeId : new TreeSet<>(nodeIds)) {
        getPeer(nodeId).watchers.put(key, watcher);
        activatePeer(nodeId);
      }
      watcher.onPeersChanged(false);
    });
  }

  /** Probes a peer that is up without waiting until its next heartbeat is late. */
  public void suspectPeer(int nodeId) {
    eventLoop.execute(() -> {
      PeerState peer = getPeer(nodeId);
      if (peer.isUp() && !peer.isSuspected()) {
        peer.restartProbes(eventLoop.getNanoTime());
        scheduleTimer(0);
      }
    });
  }

  /** Returns whether the peer's answer to a probe is overdue, and if so runs {@code onAnswer} once it arrives. */
  public boolean watchOverdueAnswer(int nodeId, Runnable onAnswer) {
    PeerState peer = peers.get(nodeId);
    if (peer == null || !peer.isAnswerOverdue()) {
      return false;
    }
    eventLoop.execute(() -> peer.addAnswerListener(onAnswer));
    return true;
  }

  /** Sets what runs, on the monitor's event loop, when a peer's announcement for the log changes. */
  public void addSleepListener(long logId, Runnable listener) {
    sleepListeners.put(logId, listener);
  }

  public void removeSleepListener(long logId, Runnable listener) {
    sleepListeners.remove(logId, listener);
  }

  /**
   * Tells followers that this node leads the log in {@code term} and sends no more heartbeats for it. It is sent at
   * once, because their election timeouts are running.
   *
   * @param onWithdrawn runs on {@code logLoop} if the monitor has withdrawn the announcement, as that loop was blocked
   */
  public void announceSleep(long logId, long term, Set<Integer> followerIds, EventLoop logLoop, Runnable onWithdrawn) {
    eventLoop.execute(() -> {
      for (int nodeId : followerIds) {
        PeerState peer = getPeer(nodeId);
        peer.announceSleep(logId, term);
        if (peer.isUp()) {
          requestHeartbeat(nodeId);
        }
      }
      loopWatchdog.addAnnouncement(logLoop, logId, () -> {
        followerIds.forEach(nodeId -> getPeer(nodeId).announceSleep(logId, 0));
        logLoop.execute(onWithdrawn);
      });
    });
  }

  /** Tells followers that they must expect the log's own heartbeats again. */
  public void withdrawSleep(long logId, Set<Integer> followerIds) {
    eventLoop.execute(() -> {
      followerIds.forEach(nodeId -> getPeer(nodeId).announceSleep(logId, 0));
      loopWatchdog.removeAnnouncement(logId);
    });
  }

  public void submitHeartbeat(int nodeId, PeerMessage.NodeHeartbeat heartbeat) {
    eventLoop.dispatch(() -> handleHeartbeat(nodeId, heartbeat));
  }

  /** Reports that the peer's heartbeats wait behind a frame that is still arriving. */
  public void submitFrameProgress(int nodeId) {
    eventLoop.dispatch(() -> {
      PeerState peer = getPeer(nodeId);
      if (peer.isUp() && activePeers.containsKey(nodeId)) {
        peer.restartProbes(eventLoop.getNanoTime() + INTERVAL_NANOS + probeIntervalNanos);
      }
    });
  }

  /** Reports that the connection which carried the peer's heartbeats has closed. */
  public void submitDisconnection(int nodeId) {
    eventLoop.dispatch(() -> {
      PeerState peer = getPeer(nodeId);
      peer.markUnheard();
      if (peer.isUp()) {
        reportTransition(peer, false);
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
      reportTransition(peer, false);
    }
    if (closed || !peer.acceptHeartbeat(heartbeat, processNonce)) {
      return;
    }
    if (peer.isNeeded()) {
      activatePeer(nodeId);
    }
    if (activePeers.containsKey(nodeId)) {
      boolean up = heartbeat.heardNonce() == processNonce;
      // Two nodes that hear each other are up after one exchange, and then their answers are not probes.
      if (isNewContact || heartbeat.probe() || (up && !peer.isUp())) {
        requestHeartbeat(nodeId);
      }
      if (up != peer.isUp()) {
        reportTransition(peer, up);
      }
      if (up || peer.isReportedDown()) {
        peer.restartProbes(eventLoop.getNanoTime() + INTERVAL_NANOS + probeIntervalNanos);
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
      getPeer(nodeId).restartProbes(eventLoop.getNanoTime() + INTERVAL_NANOS);
      scheduleTimer(Math.max(0, nextHeartbeatNanos - eventLoop.getNanoTime()));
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
    if (!closed) {
      links.sendToPeer(nodeId, getPeer(nodeId).createHeartbeat(processNonce, eventLoop.getTimeMillis(),
          clock.getAgreedTimeMillis()), List.of());
    }
  }

  /** Does nothing if the timer is due earlier. */
  private void scheduleTimer(long delayNanos) {
    long dueNanos = eventLoop.getNanoTime() + delayNanos;
    if (closed || (timer != null && timerDueNanos - dueNanos <= 0)) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerDueNanos = dueNanos;
    timer = eventLoop.schedule(delayNanos, this::checkPeers);
  }

  /**
   * All nodes send at the same instants of the wall clock, so one wakeup receives many heartbeats. Whatever that clock
   * does, the delay is too short for a heartbeat to be late.
   */
  private long computeDelayNanos() {
    long phaseNanos = Math.floorMod(TimeUnit.MILLISECONDS.toNanos(eventLoop.getTimeMillis()), INTERVAL_NANOS);
    long delayNanos = INTERVAL_NANOS - phaseNanos;
    return delayNanos < MIN_DELAY_NANOS ? delayNanos + INTERVAL_NANOS : delayNanos;
  }

  private void checkPeers() {
    timer = null;
    long now = eventLoop.getNanoTime();
    boolean isHeartbeatDue = now - nextHeartbeatNanos >= 0;
    if (isHeartbeatDue) {
      nextHeartbeatNanos = now + computeDelayNanos();
      loopWatchdog.checkLoops();
    }
    long delayNanos = nextHeartbeatNanos - now;
    for (var iterator = activePeers.entrySet().iterator(); iterator.hasNext();) {
      Map.Entry<Integer, PeerState> entry = iterator.next();
      PeerState peer = entry.getValue();
      boolean isProbeDue = peer.getProbeDelayNanos(now) <= 0;
      if (isProbeDue && !peer.tryCountProbe(now + probeIntervalNanos)) {
        peer.markUnheard();
        if (!peer.isReportedDown()) {
          reportTransition(peer, false);
        }
      }
      if (isHeartbeatDue || isProbeDue) {
        // The last heartbeat tells the peer that no reply is required.
        sendHeartbeat(entry.getKey());
        if (!peer.isNeeded()) {
          iterator.remove();
          peer.suspend();
        }
      }
      delayNanos = Math.min(delayNanos, peer.getProbeDelayNanos(now));
    }
    if (!activePeers.isEmpty()) {
      scheduleTimer(delayNanos);
    }
  }

  private void reportTransition(PeerState peer, boolean up) {
    peer.setUp(up);
    if (!closed) {
      peer.watchers.values().forEach(watcher -> watcher.onPeersChanged(!up));
    }
  }
}
