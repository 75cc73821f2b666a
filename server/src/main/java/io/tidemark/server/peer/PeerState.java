package io.tidemark.server.peer;

import io.tidemark.protocol.message.PeerMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** What a {@link PeerHealth} knows about one other node. Changed only on the monitor's event loop. */
final class PeerState {
  /** The unanswered probes after which a peer is down. */
  static final int MAX_PROBE_COUNT = 4;
  /** Keeps a heartbeat within the size limit of a message. */
  private static final int MAX_ANNOUNCEMENTS_PER_HEARTBEAT = 4096;

  private record Announcement(long term, long sequence) {}

  /** The callbacks of those who need to know about this peer, by their keys. */
  final Map<Object, PeerHealth.Watcher> watchers = new LinkedHashMap<>();
  /** By log id, the terms in which the peer says that it leads a sleeping log. Read from any thread. */
  private final Map<Long, Long> receivedSleepTerms = new ConcurrentHashMap<>();
  private final Map<Long, Long> ownSleepTerms = new TreeMap<>();
  /** The changes of {@link #ownSleepTerms} that every heartbeat repeats until the peer acknowledges them. */
  private final Map<Long, Announcement> unacknowledged = new TreeMap<>();
  private final Set<Runnable> answerListeners = new LinkedHashSet<>();
  private long nonce;
  private long sentSequence;
  private long receivedSequence;
  /** Probes are counted, not timed, so that a node that was paused itself does not report its peers as down. */
  private int probeCount;
  private volatile boolean answerOverdue;
  private long probeDueNanos;
  /** Whether the peer is probed at {@link #probeDueNanos}. One that is down gets only the regular heartbeats. */
  private boolean probeScheduled;
  private boolean heard;
  private boolean watchedByPeer;
  private volatile boolean up;
  private volatile boolean reportedDown;

  boolean isUp() {
    return up;
  }

  boolean isReportedDown() {
    return reportedDown;
  }

  boolean isHeard() {
    return heard;
  }

  long getNonce() {
    return nonce;
  }

  long getSleepTerm(long logId) {
    return up ? receivedSleepTerms.getOrDefault(logId, 0L) : 0;
  }

  /** Returns whether either side still needs heartbeats. */
  boolean isNeeded() {
    return !watchers.isEmpty() || (heard && (watchedByPeer || !unacknowledged.isEmpty()));
  }

  /** Announces that this node leads a sleeping log in {@code term}, or with 0 that it no longer does. */
  void announceSleep(long logId, long term) {
    if (term == 0) {
      ownSleepTerms.remove(logId);
    } else {
      ownSleepTerms.put(logId, term);
    }
    unacknowledged.put(logId, new Announcement(term, sentSequence + 1));
  }

  PeerMessage.NodeHeartbeat createHeartbeat(long ownNonce, long timeMillis, long agreedTimeMillis) {
    Map<Long, Long> sleepTerms = new TreeMap<>();
    if (heard) {
      unacknowledged.replaceAll((logId, announcement) -> {
        if (sleepTerms.size() == MAX_ANNOUNCEMENTS_PER_HEARTBEAT) {
          return new Announcement(announcement.term(), sentSequence + 2);
        }
        sleepTerms.put(logId, announcement.term());
        return announcement;
      });
    }
    return new PeerMessage.NodeHeartbeat(ownNonce, ++sentSequence, heard ? nonce : 0, receivedSequence,
        !watchers.isEmpty(), !up || probeCount > 0, sleepTerms, timeMillis, agreedTimeMillis);
  }

  /** Returns whether {@code heartbeat} is newer than all before it, and records it if so. */
  boolean acceptHeartbeat(PeerMessage.NodeHeartbeat heartbeat, long ownNonce) {
    if (heartbeat.nonce() != nonce) {
      nonce = heartbeat.nonce();
      receivedSequence = 0;
      receivedSleepTerms.clear();
      unacknowledged.clear();
      ownSleepTerms.forEach((logId, term) -> unacknowledged.put(logId, new Announcement(term, sentSequence + 1)));
    } else if (heartbeat.sequence() <= receivedSequence) {
      return false;
    }
    heard = true;
    watchedByPeer = heartbeat.replyRequired();
    if (heartbeat.heardNonce() == ownNonce) {
      // Only a heartbeat that is addressed to this process carries the announcements, so only it is acknowledged.
      receivedSequence = heartbeat.sequence();
      unacknowledged.values().removeIf(announcement -> announcement.sequence() <= heartbeat.heardSequence());
      receivedSleepTerms.putAll(heartbeat.sleepTerms());
      heartbeat.sleepTerms().keySet().forEach(logId -> receivedSleepTerms.remove(logId, 0L));
    }
    return true;
  }

  /** Forgets the unanswered probes, and sends the next at {@code dueNanos} unless a heartbeat arrives first. */
  void restartProbes(long dueNanos) {
    resetProbeCount();
    probeDueNanos = dueNanos;
    probeScheduled = true;
  }

  /** Returns the time until the next probe is due, or {@link Long#MAX_VALUE}. */
  long getProbeDelayNanos(long nowNanos) {
    return probeScheduled ? probeDueNanos - nowNanos : Long.MAX_VALUE;
  }

  /** Returns whether a probe is unanswered. */
  boolean isSuspected() {
    return probeCount > 0;
  }

  /** Returns whether a probe has been repeated. May be called from any thread. */
  boolean isAnswerOverdue() {
    return answerOverdue;
  }

  /** Runs {@code listener} once no answer is overdue. */
  void addAnswerListener(Runnable listener) {
    if (answerOverdue) {
      answerListeners.add(listener);
    } else {
      listener.run();
    }
  }

  /** Counts a probe that is due. Returns false, and ends the probes, if the peer has left too many unanswered. */
  boolean tryCountProbe(long nextDueNanos) {
    probeDueNanos = nextDueNanos;
    probeScheduled = ++probeCount <= MAX_PROBE_COUNT;
    answerOverdue = probeCount > 1;
    return probeScheduled;
  }

  void markUnheard() {
    heard = false;
  }

  void setUp(boolean value) {
    up = value;
    reportedDown = !value;
  }

  /** Forgets the peer's liveness, but not the announcements, which the peer does not repeat. */
  void suspend() {
    up = false;
    reportedDown = false;
    heard = false;
    resetProbeCount();
    probeScheduled = false;
  }

  private void resetProbeCount() {
    probeCount = 0;
    answerOverdue = false;
    answerListeners.forEach(Runnable::run);
    answerListeners.clear();
  }
}
