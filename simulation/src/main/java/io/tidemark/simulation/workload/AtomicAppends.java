package io.tidemark.simulation.workload;

import io.tidemark.client.NewRecord;
import io.tidemark.client.internal.AtomicAppend;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.simulation.invariant.ConditionsHold;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Creates the atomic appends that {@link ConditionsHold} checks. */
public final class AtomicAppends {
  private AtomicAppends() {}

  /** Returns an append of one record per key. Each offset may be {@link BatchCondition#NO_OFFSET}. */
  public static AtomicAppend createAppend(long appendId, List<String> keys, long endOffset, long keyOffset) {
    List<NewRecord> records = IntStream.range(0, keys.size()).mapToObj(index -> new NewRecord(
        (ConditionsHold.KEY_PREFIX + keys.get(index)).getBytes(StandardCharsets.UTF_8),
        ConditionsHold.Member.CODEC
            .encode(new ConditionsHold.Member(appendId, index, keys.size(), endOffset, keyOffset)),
        List.of(), 0)).toList();
    return new AtomicAppend(LogRequest.NO_NUMBER, records,
        Optional.of(new BatchCondition(0, keys.size(), endOffset, keyOffset, 0, false))
            .filter(_ -> Math.max(endOffset, keyOffset) >= 0));
  }
}
