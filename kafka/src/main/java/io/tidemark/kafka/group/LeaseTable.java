package io.tidemark.kafka.group;

import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The leases of one group, by topic and partition. Used on the coordinator's loop. */
final class LeaseTable {
  /** Bounds the cost of a heartbeat. A commit is fenced whether or not its lease was verified. */
  private static final int MAX_VERIFIED_PER_TOPIC = 32;

  private final Map<String, SequencedMap<Long, ConsumerLease>> leasesByTopic = new HashMap<>();

  boolean isEmpty() {
    return leasesByTopic.isEmpty();
  }

  void clear() {
    leasesByTopic.clear();
  }

  Stream<String> streamTopics() {
    return leasesByTopic.keySet().stream();
  }

  Stream<ConsumerLease> streamLeases(String topic) {
    return getLeases(topic).values().stream();
  }

  /** Returns a view that keeps its leases when the table is cleared. */
  Collection<ConsumerLease> listLeases(String topic) {
    return getLeases(topic).values();
  }

  boolean containsLease(ConsumerLease lease) {
    return lease.equals(getLeases(lease.getLocation().name()).get(lease.getLocation().logId()));
  }

  /** Returns whether the leases of the location's topic are on another log of that name. */
  boolean hasOtherLog(Response.LogLocation location) {
    return streamLeases(location.name()).limit(1)
        .anyMatch(lease -> computeFirstId(lease.getLocation()) != computeFirstId(location));
  }

  ConsumerLease computeIfAbsent(Response.LogLocation location, Supplier<ConsumerLease> createLease) {
    return leasesByTopic.computeIfAbsent(Partitions.getLogName(location.name()), _ -> new LinkedHashMap<>())
        .computeIfAbsent(location.logId(), _ -> createLease.get());
  }

  /** Drops the idle leases of all other topics. */
  void retainTopics(Set<String> topics) {
    leasesByTopic
        .forEach((topic, leases) -> leases.values().removeIf(lease -> !topics.contains(topic) && !lease.isBusy()));
    leasesByTopic.values().removeIf(Map::isEmpty);
  }

  /** Returns the leases of each topic that were returned longest ago. */
  List<ConsumerLease> selectForVerification() {
    List<ConsumerLease> selected = new ArrayList<>();
    for (SequencedMap<Long, ConsumerLease> leases : leasesByTopic.values()) {
      List<ConsumerLease> oldest = leases.values().stream().limit(MAX_VERIFIED_PER_TOPIC).toList();
      oldest.forEach(lease -> leases.putLast(lease.getLocation().logId(), lease));
      selected.addAll(oldest);
    }
    return selected;
  }

  /** Returns the id of partition 0, which identifies a topic across deletions. */
  static long computeFirstId(Response.LogLocation location) {
    return location.logId() - Partitions.findIndex(location.name()).orElse(0);
  }

  private Map<Long, ConsumerLease> getLeases(String name) {
    return leasesByTopic.getOrDefault(Partitions.getLogName(name), Collections.emptySortedMap());
  }
}
