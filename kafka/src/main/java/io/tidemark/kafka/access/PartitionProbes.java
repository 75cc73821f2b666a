package io.tidemark.kafka.access;

import java.util.HashMap;
import java.util.Map;

/**
 * What the Produce requests of a connection need from its next Metadata response. kafkajs asks for Metadata before each
 * retry, and assigns records without a key only to partitions that have a leader. A response that names one leader
 * therefore makes it reveal its sequence in that partition. Used on the connection's loop.
 */
public final class PartitionProbes {
  private Map<String, Integer> indexesByTopic = new HashMap<>();
  private long metadataRequestCount;

  /** Makes the next Metadata response name a leader only for partition {@code index} of {@code topic}. */
  public void addProbe(String topic, int index) {
    indexesByTopic.put(topic, index);
  }

  public void clearProbes() {
    indexesByTopic.clear();
  }

  /** Call it for each Metadata request. Returns the probed partition of each topic. */
  public Map<String, Integer> takeProbes() {
    metadataRequestCount++;
    Map<String, Integer> probes = indexesByTopic;
    indexesByTopic = new HashMap<>();
    return probes;
  }

  public long getMetadataRequestCount() {
    return metadataRequestCount;
  }
}
