package io.tidemark.simulation.network;

import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.simulation.runtime.Scheduler;
import io.tidemark.simulation.runtime.SeededRandom;
import io.tidemark.simulation.runtime.SimulatedEventLoop;
import io.tidemark.simulation.runtime.SimulatedProcess;
import io.tidemark.simulation.runtime.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The links between all hosts. A link has a direction; data on a cut link waits, as TCP would retransmit it. */
public final class SimulatedNetwork {
  private record Link(int senderId, int receiverId) {}

  private final Scheduler scheduler;
  private final Trace trace;
  private final SeededRandom random;
  private final Map<Address, Integer> hostIds = new HashMap<>();
  private final Map<Integer, ProcessNetwork> processes = new TreeMap<>();
  private final Set<Integer> poweredOffHostIds = new HashSet<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final Map<Integer, Long> delayNanosBySenderId = new HashMap<>();
  private final List<Runnable> retransmissions = new ArrayList<>();
  private final List<MessageRule> rules = new ArrayList<>();
  private final List<Consumer<Envelope>> observers = new ArrayList<>();
  private final BandwidthLimits bandwidthLimits = new BandwidthLimits();
  private NetworkConditions conditions;
  private long nextConnectionId;
  private long appendGroupCount;
  private long consensusBatchCount;

  public SimulatedNetwork(Scheduler scheduler, Trace trace, NetworkConditions conditions) {
    this.scheduler = scheduler;
    this.trace = trace;
    this.conditions = conditions;
    random = scheduler.getRandom().createChild();
  }

  public void assignAddress(int hostId, Address address) {
    hostIds.put(address, hostId);
  }

  /** Powers the host on and gives its new process sockets and event loops. */
  public ProcessNetwork attachProcess(int hostId, SimulatedProcess process, List<SimulatedEventLoop> eventLoops) {
    ProcessNetwork sockets = new ProcessNetwork(this, hostId, process, eventLoops);
    processes.put(hostId, sockets);
    if (poweredOffHostIds.remove(hostId)) {
      retransmit();
    }
    return sockets;
  }

  /** Ends the host's sockets. After a power loss no peer is told, and the host answers nothing until it restarts. */
  public void detachProcess(int hostId, boolean powerLoss) {
    ProcessNetwork sockets = processes.remove(hostId);
    if (powerLoss) {
      poweredOffHostIds.add(hostId);
    }
    if (sockets != null) {
      sockets.getConnections().forEach(connection -> connection.abort(!powerLoss));
    }
    retransmit();
  }

  public NetworkConditions getConditions() {
    return conditions;
  }

  public void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  /** Returns the limits, which last until {@link #restoreAllLinks}. */
  public BandwidthLimits getBandwidthLimits() {
    return bandwidthLimits;
  }

  /** Silently blocks what {@code senderId} sends to {@code receiverId}. */
  public void cutLink(int senderId, int receiverId) {
    cutLinks.add(new Link(senderId, receiverId));
  }

  public void restoreLink(int senderId, int receiverId) {
    cutLinks.remove(new Link(senderId, receiverId));
    retransmit();
  }

  /** Adds {@code delay} to everything that the host sends from now on, until {@link #restoreAllLinks}. */
  public void delayOutput(int senderId, Duration delay) {
    delayNanosBySenderId.put(senderId, delay.toNanos());
  }

  public void restoreAllLinks() {
    cutLinks.clear();
    bandwidthLimits.removeLimits();
    delayNanosBySenderId.clear();
    retransmit();
  }

  /** Resets the connections between two hosts: both ends are told, and undelivered frames are lost. */
  public void resetConnections(int firstHostId, int secondHostId) {
    resetLocalEnds(firstHostId, secondHostId);
    resetLocalEnds(secondHostId, firstHostId);
  }

  /** Confirms on the peer connections from {@code senderId} that bytes arrive, as the transport does in a frame. */
  public void confirmFrameProgress(int senderId, int receiverId) {
    Objects.requireNonNull(processes.get(receiverId)).getConnections().stream()
        .filter(connection -> connection.getPeerHostId() == senderId && connection.hasReceivedHello())
        .forEach(connection -> connection.send(0, Response.DONE));
  }

  /** Intercepts the frames that are sent from now on and match. */
  public MessageRule addRule(Predicate<Envelope> predicate) {
    rules.removeIf(rule -> !rule.isActive());
    rules.add(new MessageRule(predicate));
    return rules.getLast();
  }

  /** Shows {@code observer} every frame at the moment that it is sent, whether or not it will arrive. */
  public void addObserver(Consumer<Envelope> observer) {
    observers.add(observer);
  }

  /** Makes blocked connections try again; call it when a process resumes. */
  public void retransmit() {
    retransmissions.forEach(retry -> scheduler.schedule(random.drawNanos(0.1, 50), retry));
    retransmissions.clear();
  }

  /** Returns the number of batches of consensus messages that were sent. Observers see only their parts. */
  public long getConsensusBatchCount() {
    return consensusBatchCount;
  }

  void countConsensusBatch() {
    consensusBatchCount++;
  }

  /** Returns the number of groups of appends that were sent. Observers see only their parts. */
  public long getAppendGroupCount() {
    return appendGroupCount;
  }

  void countAppendGroup() {
    appendGroupCount++;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  SeededRandom getRandom() {
    return random;
  }

  long allocateConnectionId() {
    return ++nextConnectionId;
  }

  /** Returns the host with the address, or 0, which stands for a host that refuses every connection. */
  int resolveAddress(Address address) {
    return hostIds.getOrDefault(address, 0);
  }

  @Nullable
  ProcessNetwork findProcess(int hostId) {
    return processes.get(hostId);
  }

  boolean isReachable(int senderId, int receiverId) {
    return (cutLinks.isEmpty() || !cutLinks.contains(new Link(senderId, receiverId)))
        && !poweredOffHostIds.contains(receiverId);
  }

  void awaitRetransmission(Runnable retry) {
    retransmissions.add(retry);
  }

  long getOutputDelayNanos(int senderId) {
    return delayNanosBySenderId.getOrDefault(senderId, 0L);
  }

  long drawLatencyNanos() {
    return random.nextLong(conditions.maxLatencyNanos() / 8, conditions.maxLatencyNanos());
  }

  /** Applies observers, rules and message faults, and returns whether the frame continues in its stream. */
  boolean routeFrame(Envelope envelope, byte[] frame, Runnable lateDelivery) {
    trace.updateFingerprint(Arrays.hashCode(frame));
    trace.writeLine(envelope::toString);
    observers.forEach(observer -> observer.accept(envelope));
    for (MessageRule rule : rules) {
      if (rule.interceptFrame(envelope, lateDelivery)) {
        trace.writeLine(() -> "  intercepted");
        return false;
      }
    }
    if (!(envelope.message() instanceof PeerMessage.Consensus)) {
      return true;
    }
    if (random.drawChance(conditions.duplicationProbability())) {
      deliverLater(envelope, random.drawNanos(0.1, 8000), lateDelivery);
    }
    if (random.drawChance(conditions.reorderProbability())) {
      deliverLater(envelope, random.drawNanos(0.1, 50), lateDelivery);
    } else if (random.drawChance(conditions.longDelayProbability())) {
      deliverLater(envelope, random.drawNanos(50, 8000), lateDelivery);
    } else if (random.drawChance(conditions.lossProbability())) {
      trace.writeLine(() -> "  lost");
    } else {
      return true;
    }
    return false;
  }

  private void deliverLater(Envelope envelope, long delayNanos, Runnable delivery) {
    trace.writeLine(() -> "  arrives after " + delayNanos / 1000 + " us");
    scheduler.schedule(delayNanos, () -> {
      trace.writeLine(() -> "late delivery of " + envelope);
      delivery.run();
    });
  }

  private void resetLocalEnds(int hostId, int peerHostId) {
    ProcessNetwork sockets = processes.get(hostId);
    if (sockets != null) {
      sockets.getConnections().stream().filter(connection -> connection.getPeerHostId() == peerHostId)
          .forEach(SimulatedConnection::reset);
    }
  }
}
