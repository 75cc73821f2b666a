package io.tidemark.core.consensus;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
/**
 * One replica's view of its node's failure detector, which exchanges one stream of heartbeats with each peer, whatever
 * the number of logs. Only liveness depends on it. No method blocks or calls back before it returns.
 */
public interface FailureDetector {
  /** Replaces the nodes whose transitions the host reports to {@link SleepController#onPeersChanged}. */
  void watchPeers(Set<Integer> nodeIds);

  /** Returns whether this node and a watched peer hear each other. */
  boolean isUp(int nodeId);

  /** Returns whether a watched peer has disconnected or left its probes unanswered. A new peer is not down yet. */
  boolean isDown(int nodeId);

  /** Returns the time since the node's last frame of any log, or {@link Long#MAX_VALUE}. */
  long getSilenceNanos(int nodeId);

  /** Returns whether a peer's answer to a probe is overdue. If so, the host requests a drain once it arrives. */
  boolean watchOverdueAnswer(int nodeId);

  /** Returns whether the catalog says that the node should lead no log. */
  boolean isDrained(int nodeId);

  /** Probes a peer that is up without waiting until its next heartbeat is late. */
  void suspectPeer(int nodeId);

  /** Calls back with the time that each node took to answer after a flush. One that failed to do so is absent. */
  void probeDisks(List<Integer> nodeIds, Consumer<Map<Integer, Long>> onDone);

  /**
   * Calls back with the time in which each voter, this node too, delivers a link probe to a majority without this node.
   * One that did not answer is absent.
   */
  void probeLinks(List<Integer> voterIds, Consumer<Map<Integer, Long>> onDone);

  /**
   * Calls back with the time for which this node has waited for processors during a CPU probe, and if it is starved
   * also with that of each other voter that answers and is not drained.
   */
  void probeCpus(List<Integer> voterIds, Consumer<Map<Integer, Long>> onDone);

  /**
   * Makes this node report at least the result of its last {@link #probeCpus} to other leaders for some minutes. A load
   * that starves whichever node leads then does not return to it.
   */
  void retainCpuProbe();

  /** Tells the followers' nodes that this replica leads {@code term}, and sends no more heartbeats. */
  void announceSleep(long term, Set<Integer> followerIds);

  /** Tells the followers' nodes that they must expect the log's own heartbeats again. */
  void withdrawSleep(Set<Integer> followerIds);

  /** Returns the term for which a peer that is up has announced that it leads this log and sleeps, or 0. */
  long getSleepTerm(int nodeId);

  /** Returns the peers for which {@link #getSleepTerm} is not 0. A deposed leader can be among them. */
  List<Integer> listSleepingLeaders();
}
