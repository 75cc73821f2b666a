package io.tidemark.kafka.data;

import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.MalformedDataException;
import java.util.List;

/** The fields of a Fetch request that matter here. Sessions are never granted, so every request is complete. */
record FetchRequest(Request header, int maxWaitMillis, int minBytes, int maxBytes, List<Partition<Range>> partitions,
    String rack) {

  record Range(long offset, int maxBytes) {}

  static FetchRequest parse(Request request) {
    request.skipBytes(Integer.BYTES); // Replica id.
    int maxWaitMillis = request.readInt();
    int minBytes = request.readInt();
    int maxBytes = request.readInt();
    request.skipBytes(Byte.BYTES); // Isolation level: only committed records are visible.
    request.skipSince(7, 2 * Integer.BYTES); // Session id and epoch.
    List<Partition<Range>> partitions = request.readPartitions(() -> {
      request.skipSince(9, Integer.BYTES); // Leader epoch.
      long offset = request.readLong();
      request.skipSince(5, Long.BYTES); // A follower's log start offset.
      return new Range(offset, request.readInt());
    });
    if (request.getVersion() >= 7) {
      request.readPartitions(() -> true); // Forgotten partitions.
    }
    if (partitions.size() > 1
        && partitions.stream().map(it -> it.withValue(true)).distinct().count() < partitions.size()) {
      throw new MalformedDataException("a Fetch request names a partition twice");
    }
    return new FetchRequest(request, maxWaitMillis, minBytes, maxBytes, partitions,
        request.getVersion() >= 11 ? request.readString() : "");
  }
}
