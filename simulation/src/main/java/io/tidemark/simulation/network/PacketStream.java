package io.tidemark.simulation.network;

import io.tidemark.simulation.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** One direction of a connection: packets arrive in order, and wait while the link or the receiver is blocked. */
final class PacketStream {
  /** Connections that share a limited link take turns with this many bytes. */
  private static final int SEGMENT_BYTES = 16 << 10;
  private static final int MIN_REPORTED_FRAME_BYTES = 64 << 10;
  private static final long PROGRESS_INTERVAL_NANOS = 50_000_000;

  private record Packet(long arrivalNanos, int sizeBytes, Runnable onArrival) {}

  private final SimulatedNetwork network;
  private final int senderId;
  private final int receiverId;
  private final BooleanSupplier receiverAcceptsData;
  private final Runnable onFrameProgress;
  private final Deque<Packet> packets = new ArrayDeque<>();
  /** The packets that wait for bandwidth, and have no arrival time yet. They follow {@link #packets}. */
  private final Deque<Packet> queuedPackets = new ArrayDeque<>();
  private int transmittedBytes;
  private boolean transmitting;
  private long lastProgressNanos;
  private long undeliveredBytes;
  private boolean scheduled;

  PacketStream(SimulatedNetwork network, int senderId, int receiverId, BooleanSupplier receiverAcceptsData,
      Runnable onFrameProgress) {
    this.onFrameProgress = onFrameProgress;
    this.network = network;
    this.senderId = senderId;
    this.receiverId = receiverId;
    this.receiverAcceptsData = receiverAcceptsData;
  }

  /** Sends a packet; one of size 0 opens or closes the connection, and needs no room at the receiver. */
  void sendPacket(int sizeBytes, Runnable onArrival) {
    queuedPackets.add(new Packet(0, sizeBytes, onArrival));
    undeliveredBytes += sizeBytes;
    transmitSegment();
  }

  long getUndeliveredBytes() {
    return undeliveredBytes;
  }

  /** Discards a random suffix of the undelivered packets. */
  void discardSuffix() {
    discardAfter(network.getRandom().nextInt(packets.size() + 1));
  }

  void discardAfter(int keptPacketCount) {
    queuedPackets.forEach(packet -> undeliveredBytes -= packet.sizeBytes());
    queuedPackets.clear();
    transmittedBytes = 0;
    while (packets.size() > keptPacketCount) {
      undeliveredBytes -= packets.removeLast().sizeBytes();
    }
  }

  /** Starts the latency of the packets that are completely transmitted, and then the next segment. */
  private void transmitSegment() {
    if (transmitting) {
      return;
    }
    BandwidthLimits limits = network.getBandwidthLimits();
    long nowNanos = network.getScheduler().getNowNanos();
    while (!queuedPackets.isEmpty()
        && (limits.isUnlimited() || queuedPackets.getFirst().sizeBytes() <= transmittedBytes)) {
      Packet packet = queuedPackets.removeFirst();
      transmittedBytes = Math.max(0, transmittedBytes - packet.sizeBytes());
      lastProgressNanos = nowNanos;
      packets.add(new Packet(nowNanos + drawLatencyNanos(), packet.sizeBytes(), packet.onArrival()));
      scheduleDelivery();
    }
    if (!queuedPackets.isEmpty()) {
      reportFrameProgress(nowNanos);
      int segmentBytes = computeSegmentBytes();
      transmittedBytes += segmentBytes;
      transmitting = true;
      network.getScheduler().schedule(limits.reserveSegment(senderId, receiverId, segmentBytes, nowNanos) - nowNanos,
          () -> {
            transmitting = false;
            transmitSegment();
          });
    }
  }

  /** Tells the receiver that a large frame is partly transmitted, as often as the real transport does. */
  private void reportFrameProgress(long nowNanos) {
    if (transmittedBytes > 0 && queuedPackets.getFirst().sizeBytes() >= MIN_REPORTED_FRAME_BYTES
        && nowNanos - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = nowNanos;
      packets.add(new Packet(nowNanos + drawLatencyNanos(), 0, onFrameProgress));
      scheduleDelivery();
    }
  }

  private long drawLatencyNanos() {
    return network.drawLatencyNanos() + network.getOutputDelayNanos(senderId);
  }

  private int computeSegmentBytes() {
    int sizeBytes = -transmittedBytes;
    for (Packet packet : queuedPackets) {
      sizeBytes += packet.sizeBytes();
      if (sizeBytes >= SEGMENT_BYTES) {
        return SEGMENT_BYTES;
      }
    }
    return sizeBytes;
  }

  private void scheduleDelivery() {
    if (!scheduled && !packets.isEmpty()) {
      scheduled = true;
      Scheduler scheduler = network.getScheduler();
      scheduler.schedule(packets.getFirst().arrivalNanos() - scheduler.getNowNanos(), this::deliverPacket);
    }
  }

  private void deliverPacket() {
    Packet packet = packets.peekFirst();
    if (packet != null) {
      if (!network.isReachable(senderId, receiverId) || packet.sizeBytes() > 0 && !receiverAcceptsData.getAsBoolean()) {
        network.awaitRetransmission(this::deliverPacket);
        return;
      }
      undeliveredBytes -= packets.removeFirst().sizeBytes();
      packet.onArrival().run();
    }
    scheduled = false;
    scheduleDelivery();
  }
}
