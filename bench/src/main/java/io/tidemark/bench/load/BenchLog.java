package io.tidemark.bench.load;

import io.tidemark.bench.group.ProcessGroup;
import io.tidemark.bench.verify.FilterVerifier;
import io.tidemark.bench.verify.LogVerifier;
import io.tidemark.bench.verify.RetentionVerifier;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.protocol.model.ConsumerInfo;
import java.io.IOException;
import java.util.List;

/** A log of the run, with its verifiers. */
record BenchLog(String name, LogVerifier history, RetentionVerifier retention, FilterVerifier filters) {
  private record Offsets(long acknowledgedEnd, long readEnd, long floor) {}

  /** Gives the verifiers of each process the ends and the floors that the other processes have observed. */
  static void exchangeOffsets(ProcessGroup group, String phase, List<BenchLog> logs)
      throws IOException, InterruptedException {
    Offsets[] own = logs.stream().map(log -> new Offsets(log.history.getAcknowledgedEndOffset(),
        log.history.getReadEndOffset(), log.retention.getHighestFloorOffset())).toArray(Offsets[]::new);
    for (Offsets[] other : group.exchangeWithOthers(phase, own, Offsets[].class)) {
      for (int index = 0; index < other.length; index++) {
        logs.get(index).history.raiseEndOffsets(other[index].acknowledgedEnd, other[index].readEnd);
        logs.get(index).retention.checkFloor(other[index].floor);
      }
    }
  }

  boolean isEvicted(TidemarkAdmin admin, String consumerName) {
    return admin.listConsumers(name).stream()
        .anyMatch(consumer -> consumer.name().equals(consumerName) && consumer.state() == ConsumerInfo.State.EVICTED);
  }
}
