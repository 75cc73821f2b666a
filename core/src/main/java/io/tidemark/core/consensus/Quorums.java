package io.tidemark.core.consensus;

import io.tidemark.protocol.model.Membership;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Order statistics over the voters of a membership. */
final class Quorums {
  private Quorums() {}

  /** Returns the highest value that a majority of each voter set has reached. */
  static long findReachedValue(Membership membership, IntToLongFunction getValue) {
    long value = findMajorityValue(membership.voters(), getValue);
    return membership.joint() ? Math.min(value, findMajorityValue(membership.targetVoters(), getValue)) : value;
  }

  private static long findMajorityValue(List<Integer> voters, IntToLongFunction getValue) {
    long[] values = new long[voters.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = getValue.applyAsLong(voters.get(index));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
