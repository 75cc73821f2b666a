package io.tidemark.simulation.network;

import io.tidemark.simulation.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** One direction of a connection: packets arrive in order, and wait while the link or the receiver is blocked. */
final class PacketStream {
  private record Packet(long arrivalNanos, int sizeBytes, Runnable onArrival) {}

  private final SimulatedNetwork network;
  private final int senderId;
  private final int receiverId;
  private final BooleanSupplier receiverAcceptsData;
  private final Deque<Packet> packets = new ArrayDeque<>();
  private long undeliveredBytes;
  private boolean scheduled;

  PacketStream(SimulatedNetwork network, int senderId, int receiverId, BooleanSupplier receiverAcceptsData) {
    this.network = network;
    this.senderId = senderId;
    this.receiverId = receiverId;
    this.receiverAcceptsData = receiverAcceptsData;
  }

  /** Sends a packet; one of size 0 opens or closes the connection, and needs no room at the receiver. */
  void sendPacket(int sizeBytes, Runnable onArrival) {
    long latencyNanos = network.drawLatencyNanos() + network.getOutputDelayNanos(senderId);
    packets.add(new Packet(network.getScheduler().getNowNanos() + latencyNanos, sizeBytes, onArrival));
    undeliveredBytes += sizeBytes;
    scheduleDelivery();
  }

  long getUndeliveredBytes() {
    return undeliveredBytes;
  }

  /** Discards a random suffix of the undelivered packets. */
  void discardSuffix() {
    discardAfter(network.getRandom().nextInt(packets.size() + 1));
  }

  void discardAfter(int keptPacketCount) {
    while (packets.size() > keptPacketCount) {
      undeliveredBytes -= packets.removeLast().sizeBytes();
    }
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
