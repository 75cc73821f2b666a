package io.tidemark.kafka.wire;

/** A partition that a request names, with the request's fields for it or with the answer. */
public record Partition<T>(String topic, int index, T value) {
  /** Returns a unique key: the topic for partition 0, and otherwise the partition's log name. */
  public String formatKey() {
    return index == 0 ? topic : topic + ":" + index;
  }

  /** Returns the same partition with another value. */
  public <R> Partition<R> withValue(R newValue) {
    return new Partition<>(topic, index, newValue);
  }
}
