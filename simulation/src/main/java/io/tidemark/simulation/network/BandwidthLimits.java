package io.tidemark.simulation.network;

import java.util.HashMap;
import java.util.Map;

/** The rates of links and of hosts' network interfaces. Each serves the segments of its connections in order. */
public final class BandwidthLimits {
  private static final int ANY_HOST_ID = -1;

  private record Resource(int senderId, int receiverId) {}

  private final Map<Resource, Double> bytesPerSecond = new HashMap<>();
  private final Map<Resource, Long> busyUntilNanos = new HashMap<>();

  BandwidthLimits() {}

  /** Limits what {@code senderId} sends to {@code receiverId}. */
  public void limitLink(int senderId, int receiverId, double linkBytesPerSecond) {
    bytesPerSecond.put(new Resource(senderId, receiverId), linkBytesPerSecond);
  }

  /** Limits the total that a host sends, and the total that it receives. */
  public void limitHost(int hostId, double hostBytesPerSecond) {
    limitLink(hostId, ANY_HOST_ID, hostBytesPerSecond);
    limitIngress(hostId, hostBytesPerSecond);
  }

  /** Limits the total that a host receives. */
  public void limitIngress(int hostId, double hostBytesPerSecond) {
    limitLink(ANY_HOST_ID, hostId, hostBytesPerSecond);
  }

  public void removeLimit(int senderId, int receiverId) {
    bytesPerSecond.remove(new Resource(senderId, receiverId));
  }

  public void removeLimits() {
    bytesPerSecond.clear();
  }

  boolean isUnlimited() {
    return bytesPerSecond.isEmpty();
  }

  /** Queues a segment, and returns when its last byte will have been transmitted. */
  long reserveSegment(int senderId, int receiverId, int sizeBytes, long nowNanos) {
    return Math.max(reserveResource(new Resource(senderId, receiverId), sizeBytes, nowNanos),
        Math.max(reserveResource(new Resource(senderId, ANY_HOST_ID), sizeBytes, nowNanos),
            reserveResource(new Resource(ANY_HOST_ID, receiverId), sizeBytes, nowNanos)));
  }

  private long reserveResource(Resource resource, int sizeBytes, long nowNanos) {
    Double rate = bytesPerSecond.get(resource);
    if (rate == null) {
      return nowNanos;
    }
    long endNanos = Math.max(nowNanos, busyUntilNanos.getOrDefault(resource, 0L)) + (long) (sizeBytes * 1e9 / rate);
    busyUntilNanos.put(resource, endNanos);
    return endNanos;
  }
}
