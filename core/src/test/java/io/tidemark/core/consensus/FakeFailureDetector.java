package io.tidemark.core.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
/** A failure detector whose peers are up unless a test says otherwise. Its probes never end. */
final class FakeFailureDetector implements FailureDetector {
  long nodeSilenceNanos = Long.MAX_VALUE;
  final Set<Integer> downNodeIds = new HashSet<>();
  final Set<Integer> drainedNodeIds = new HashSet<>();
  final Set<Integer> suspectedNodeIds = new HashSet<>();
  final Map<Integer, Long> sleepTermsByNodeId = new TreeMap<>();

  @Override
  public void watchPeers(Set<Integer> nodeIds) {}

  @Override
  public boolean isUp(int nodeId) {
    return !isDown(nodeId);
  }

  @Override
  public boolean isDown(int nodeId) {
    return downNodeIds.contains(nodeId);
  }

  @Override
  public long getSilenceNanos(int nodeId) {
    return nodeSilenceNanos;
  }

  @Override
  public boolean watchOverdueAnswer(int nodeId) {
    return false;
  }

  @Override
  public boolean isDrained(int nodeId) {
    return drainedNodeIds.contains(nodeId);
  }

  @Override
  public void suspectPeer(int nodeId) {
    suspectedNodeIds.add(nodeId);
  }

  @Override
  public void probeDisks(List<Integer> nodeIds, Consumer<Map<Integer, Long>> onDone) {}

  @Override
  public void probeLinks(List<Integer> voterIds, Consumer<Map<Integer, Long>> onDone) {}

  @Override
  public void probeCpus(List<Integer> voterIds, Consumer<Map<Integer, Long>> onDone) {}

  @Override
  public void retainCpuProbe() {}

  @Override
  public void announceSleep(long term, Set<Integer> followerIds) {}

  @Override
  public void withdrawSleep(Set<Integer> followerIds) {}

  @Override
  public long getSleepTerm(int nodeId) {
    return isUp(nodeId) ? sleepTermsByNodeId.getOrDefault(nodeId, 0L) : 0;
  }

  @Override
  public List<Integer> listSleepingLeaders() {
    return sleepTermsByNodeId.keySet().stream().filter(this::isUp).toList();
  }
}
