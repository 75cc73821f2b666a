package io.tidemark.protocol.block;

import io.tidemark.protocol.model.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Four replicas and many proxies that each run a {@link BlockScheduler}, on links with the limits that were measured
 * between virtual machines. Parts have positions but no bytes, so minutes of the main job take seconds.
 */
final class ProxyFleet {
  private static final int REPLICA_COUNT = 4;
  private static final long MILLI = 1_000_000;
  private static final long ONE_WAY_NANOS = 1_500_000;
  private static final int HEADER_BYTES = 100;

  private record Event(long nanos, long number, Runnable task) {}

  /** A link or a network interface. */
  private static final class Queueing {
    private double bytesPerNano;
    private long busyUntilNanos;

    Queueing(double bytesPerSecond) {
      bytesPerNano = bytesPerSecond / 1e9;
    }

    long reserve(long sizeBytes, long nowNanos) {
      busyUntilNanos = Math.max(nowNanos, busyUntilNanos) + (long) (sizeBytes / bytesPerNano);
      return busyUntilNanos;
    }
  }

  private record Request(Subscription stream, long fetchId) {}

  private record Rest(long position, long endPosition) {}

  /** One subscription of {@code client} at {@code source}. */
  private static final class Subscription {
    private final Host client;
    private final Host source;
    private boolean isOpen;
    private boolean closed;

    Subscription(Host client, Host source) {
      this.client = client;
      this.source = source;
    }
  }

  final List<Host> replicas;
  final List<Host> proxies;
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::number));
  private final Map<Address, Host> hosts = new HashMap<>();
  private final Random random;
  private final double scale;
  private final List<Long> lagsMillis = new ArrayList<>();
  private long nowNanos;
  private long eventCount;
  private long endPosition;
  private long measuredPosition;

  /** {@code scale} multiplies the log's rate of 156 MB/s, and all bandwidths. */
  ProxyFleet(int proxyCount, double scale, long seed) {
    this.scale = scale;
    random = new Random(seed);
    replicas = IntStream.range(0, REPLICA_COUNT).mapToObj(index -> new Host("node-" + index, true)).toList();
    proxies = IntStream.range(0, proxyCount).mapToObj(index -> new Host("proxy-" + seed + "-" + index, false)).toList();
    proxies.forEach(Host::start);
    appendEntry();
  }

  /** Runs, and samples the lags of {@code sampledProxies}. */
  void run(long durationMillis, List<Host> sampledProxies) {
    for (long millis = 0; millis < durationMillis; millis += 5) {
      long endNanos = nowNanos + 5 * MILLI;
      while (events.element().nanos() <= endNanos) {
        Event event = events.remove();
        nowNanos = event.nanos();
        event.task().run();
      }
      nowNanos = endNanos;
      sampledProxies.forEach(proxy -> lagsMillis.add(proxy.getLagMillis()));
    }
  }

  /** Forgets the lags and the counts of bytes. */
  void startMeasurement() {
    lagsMillis.clear();
    measuredPosition = endPosition;
    for (Host host : hosts.values()) {
      host.sentBytes = 0;
      host.receivedBytes = 0;
      host.measuredPosition = host.position;
    }
  }

  long getLagMillis(double quantile) {
    return lagsMillis.stream().sorted().skip((long) (quantile * (lagsMillis.size() - 1))).findFirst().orElseThrow();
  }

  double getReplicaCopies() {
    return replicas.stream().mapToDouble(replica -> replica.sentBytes).sum() / (endPosition - measuredPosition);
  }

  /** Returns the highest ratio of the bytes that a proxy received to those by which it advanced. */
  double getMaxReceivedCopies() {
    return proxies.stream().filter(proxy -> proxy.position > proxy.measuredPosition)
        .mapToDouble(proxy -> (double) proxy.receivedBytes / (proxy.position - proxy.measuredPosition)).max()
        .orElseThrow();
  }

  private void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, task));
  }

  private void appendEntry() {
    long intervalNanos = MILLI + random.nextLong(2 * MILLI);
    endPosition += (long) (intervalNanos * 0.156 * scale);
    long committedPosition = endPosition;
    replicas.forEach(replica -> replica.runTask(() -> {
      replica.position = committedPosition;
      replica.serveRequests();
    }));
    schedule(intervalNanos, this::appendEntry);
  }

  /** A replica or a proxy. */
  final class Host implements BlockScheduler.Effects {
    private final PeerRanking.Member member;
    private final boolean isReplica;
    private final Queueing egress = new Queueing(560e6 * scale);
    private final Queueing ingress = new Queueing(240e6 * scale);
    private final Map<Host, Queueing> links = new HashMap<>();
    private final Map<Address, Subscription> sources = new LinkedHashMap<>();
    private final Set<Subscription> clients = new LinkedHashSet<>();
    private final Map<Request, Rest> requests = new LinkedHashMap<>();
    /** By unit number, the end of what has arrived of the units after {@link #position}. */
    private final Map<Long, Long> earlyEndPositions = new HashMap<>();
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private @Nullable BlockScheduler scheduler;
    private Set<PeerRanking.Member> knownMembers = Set.of();
    private List<Host> neighbors = List.of();
    private boolean isPaused;
    private boolean losesPackets;
    private long stopNanos;
    private boolean updateQueued;
    private long startPosition;
    private long position;
    private long measuredPosition;
    private long sentBytes;
    private long receivedBytes;

    Host(String name, boolean isReplica) {
      this.isReplica = isReplica;
      member = new PeerRanking.Member(new Address(name, 7400), "rack-" + hosts.size() % 3);
      hosts.put(member.address(), this);
    }

    long getLagMillis() {
      return (long) ((endPosition - position) / (156e3 * scale));
    }

    int getPeerCount() {
      return (int) sources.values().stream().filter(stream -> !stream.source.isReplica).count();
    }

    void limitEgress(double bytesPerSecond) {
      egress.bytesPerNano = bytesPerSecond / 1e9;
    }

    void limitIngress(double bytesPerSecond) {
      ingress.bytesPerNano = bytesPerSecond / 1e9;
    }

    /** Makes one in a hundred parts to this host hold up its connection for TCP's lowest retransmission timeout. */
    void startLosingPackets() {
      losesPackets = true;
    }

    void pause() {
      isPaused = true;
      stopNanos = nowNanos;
    }

    void resume() {
      isPaused = false;
      List<Runnable> tasks = List.copyOf(deferredTasks);
      deferredTasks.clear();
      tasks.forEach(Runnable::run);
    }

    void kill() {
      stopNanos = nowNanos;
      scheduler = null;
      List.copyOf(sources.values()).forEach(this::closeStream);
      List.copyOf(clients).forEach(stream -> stream.client.closeStream(stream));
    }

    /** Starts a proxy with an empty cache, at the end of the log. */
    void start() {
      startPosition = endPosition;
      position = endPosition;
      earlyEndPositions.clear();
      knownMembers = Set.of();
      var started = new BlockScheduler(position, 100 * MILLI, this, nowNanos);
      scheduler = started;
      schedule(random.nextLong(10 * MILLI), () -> runTick(started, random.nextInt(25)));
    }

    @Override
    public void sendFetch(Address address, long fetchId, long fromPosition, long toPosition) {
      Subscription stream = sources.getOrDefault(address, new Subscription(this, this));
      send(stream, stream.source, 0, () -> {
        var request = new Request(stream, fetchId);
        Rest rest = stream.source.serveRequest(request, new Rest(fromPosition, toPosition));
        if (rest.position() < rest.endPosition()) {
          stream.source.requests.put(request, rest);
        }
      });
    }

    @Override
    public void cancelFetch(Address address, long fetchId) {
      Subscription stream = sources.getOrDefault(address, new Subscription(this, this));
      send(stream, stream.source, 0, () -> stream.source.requests.remove(new Request(stream, fetchId)));
    }

    private boolean isRunning() {
      return !isPaused && (isReplica || scheduler != null);
    }

    private void runTask(Runnable task) {
      if (isPaused) {
        deferredTasks.add(task);
      } else {
        task.run();
      }
    }

    private void send(Subscription stream, Host receiver, long payloadBytes, Runnable onReceived) {
      long sizeBytes = payloadBytes + HEADER_BYTES;
      sentBytes += payloadBytes;
      Queueing link = links.computeIfAbsent(receiver, unused -> new Queueing(random.nextDouble(60e6, 130e6) * scale));
      if (receiver.losesPackets && payloadBytes > 0 && random.nextInt(100) == 0) {
        link.busyUntilNanos = Math.max(nowNanos, link.busyUntilNanos) + 200 * MILLI;
      }
      long sentNanos = Math.max(link.reserve(sizeBytes, nowNanos), egress.reserve(sizeBytes, nowNanos));
      schedule(sentNanos - nowNanos + ONE_WAY_NANOS,
          () -> schedule(receiver.ingress.reserve(sizeBytes, nowNanos) - nowNanos, () -> receiver.runTask(() -> {
            receiver.receivedBytes += payloadBytes;
            if (!stream.closed) {
              onReceived.run();
            }
          })));
    }

    private void runTick(BlockScheduler running, long tickCount) {
      runTask(() -> {
        if (running.equals(scheduler)) {
          if (tickCount % 25 == 0) {
            reviewSources(running);
          }
          if (tickCount % 10 == 0) {
            clients.forEach(this::announceRange);
          }
          queueUpdate();
          schedule(10 * MILLI, () -> runTick(running, tickCount + 1));
        }
      });
    }

    /** A stream fails after 750 ms of silence, and the nodes list a silent proxy for 2.5 s. */
    private void reviewSources(BlockScheduler running) {
      Set<PeerRanking.Member> members = proxies.stream()
          .filter(other -> !other.equals(this) && (other.isRunning() || nowNanos - other.stopNanos < 2_500 * MILLI))
          .map(other -> other.member).collect(Collectors.toSet());
      if (neighbors.isEmpty() || !members.equals(knownMembers)) {
        knownMembers = members;
        var ranking = new PeerRanking(1, member, members);
        running.setRanking(ranking);
        neighbors = Stream.concat(replicas.stream(), ranking.getPeers().stream().map(hosts::get)).toList();
      }
      sources.values().stream().filter(stream -> !neighbors.contains(stream.source)
          || stream.source.isPaused && nowNanos - stream.source.stopNanos > 750 * MILLI).toList()
          .forEach(this::closeStream);
      for (Host source : neighbors) {
        if (source.isRunning() && !sources.containsKey(source.member.address())) {
          openStream(running, source);
        }
      }
    }

    private void openStream(BlockScheduler running, Host source) {
      var stream = new Subscription(this, source);
      sources.put(source.member.address(), stream);
      source.clients.add(stream);
      send(stream, source, 0, () -> {
        stream.isOpen = true;
        source.send(stream, this, 0, () -> {
          running.addSource(source.member.address(), source.isReplica);
          running.recordEnd(source.member.address(), source.position);
        });
        source.announceRange(stream);
      });
    }

    private void closeStream(Subscription stream) {
      stream.closed = true;
      sources.remove(stream.source.member.address());
      stream.source.clients.remove(stream);
      stream.source.requests.keySet().removeIf(request -> request.stream().equals(stream));
      if (scheduler != null) {
        scheduler.removeSource(stream.source.member.address());
      }
    }

    private void announceRange(Subscription stream) {
      var range = new BlockRange(startPosition, position, Long.MAX_VALUE);
      if (stream.isOpen && !isReplica) {
        send(stream, stream.client, 0,
            () -> stream.client.getScheduler().recordRanges(member.address(), List.of(range)));
      }
    }

    private BlockScheduler getScheduler() {
      return Objects.requireNonNull(scheduler);
    }

    private void queueUpdate() {
      if (!updateQueued) {
        updateQueued = true;
        schedule(MILLI, () -> runTask(() -> {
          updateQueued = false;
          if (scheduler != null) {
            scheduler.scheduleFetches(position + (64 << 20), nowNanos);
          }
        }));
      }
    }

    private void serveRequests() {
      requests.replaceAll(this::serveRequest);
      requests.values().removeIf(rest -> rest.position() >= rest.endPosition());
    }

    private Rest serveRequest(Request request, Rest rest) {
      Subscription stream = request.stream();
      if (rest.position() < startPosition) {
        send(stream, stream.client, 0,
            () -> stream.client.getScheduler().recordRefusal(member.address(), request.fetchId()));
        return new Rest(rest.endPosition(), rest.endPosition());
      }
      long partEnd = Math.min(rest.endPosition(), Math.max(position,
          earlyEndPositions.getOrDefault(rest.position() / BlockScheduler.UNIT_BYTES, 0L)));
      if (partEnd <= rest.position()) {
        return rest;
      }
      long sourceEnd = position;
      // A holder has a unit in the parts in which it was committed.
      long maxPartBytes = (long) (250e3 * scale);
      for (long from = rest.position(); from < partEnd; from += maxPartBytes) {
        var part = new Rest(from, Math.min(partEnd, from + maxPartBytes));
        send(stream, stream.client, part.endPosition() - from,
            () -> stream.client.receivePart(request, part.position(), part.endPosition(), sourceEnd));
      }
      return new Rest(partEnd, rest.endPosition());
    }

    private void receivePart(Request request, long fromPosition, long partEnd, long sourceEnd) {
      Address source = request.stream().source.member.address();
      if (getScheduler().recordPart(source, request.fetchId(), partEnd, (int) (partEnd - fromPosition), nowNanos)
          && partEnd > position) {
        earlyEndPositions.merge(fromPosition / BlockScheduler.UNIT_BYTES, partEnd, Math::max);
        while (earlyEndPositions.containsKey(position / BlockScheduler.UNIT_BYTES)) {
          position = earlyEndPositions.remove(position / BlockScheduler.UNIT_BYTES);
        }
        serveRequests();
      }
      getScheduler().recordEnd(source, sourceEnd);
      queueUpdate();
    }
  }
}
