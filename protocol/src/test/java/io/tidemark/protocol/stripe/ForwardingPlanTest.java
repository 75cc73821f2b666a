package io.tidemark.protocol.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwardingPlanTest {
  @ParameterizedTest
  @CsvSource({"1, 1.0, 0", "2, 1.65, 1", "3, 1.65, 2", "5, 1.3, 3", "15, 1.15, 3", "200, 1.0, 4"})
  void boundsTheTrafficOfReplicasMembersAndLinks(int memberCount, double maxReplicaCopies, int maxHopCount) {
    List<String> members = createMembers(memberCount);
    Map<String, Integer> sentSlotCounts = new HashMap<>();

    computePlans(members, () -> members).values().forEach(shares -> shares.forEach((parent, share) -> {
      assertThat(Long.bitCount(share.slotMask())).isLessThanOrEqualTo(Slots.COUNT / 4);
      assertThat(share.hopCount()).isBetween(1, maxHopCount);
      sentSlotCounts.merge(parent, Long.bitCount(share.slotMask()), Integer::sum);
    }));

    assertThat(sentSlotCounts.values()).allMatch(count -> count <= 2 * Slots.COUNT);
    double forwardedCopies = sentSlotCounts.values().stream().mapToDouble(count -> count).sum() / Slots.COUNT;
    assertThat(memberCount - forwardedCopies).isBetween(1.0, maxReplicaCopies);
  }

  @Test
  void formsNoCycleWhenMembersKnowDifferentLists() {
    var random = new SplittableRandom(1);
    List<String> members = createMembers(12);
    for (int round = 0; round < 100; round++) {
      var plans = computePlans(members, () -> members.stream().filter(member -> random.nextBoolean()).toList());
      for (int slot = 0; slot < Slots.COUNT; slot++) {
        for (String member : members) {
          assertThat(reachesReplica(plans, member, slot, members.size())).as("slot %d of %s", slot, member).isTrue();
        }
      }
    }
  }

  private static boolean reachesReplica(Map<String, Map<String, PeerShare>> plans, String member, int slot,
      int maxHopCount) {
    Optional<String> parent = plans.get(member).entrySet().stream()
        .filter(entry -> Slots.containsSlot(entry.getValue().slotMask(), slot)).map(Map.Entry::getKey).findAny();
    return parent.isEmpty() || maxHopCount > 0 && reachesReplica(plans, parent.get(), slot, maxHopCount - 1);
  }

  private static Map<String, Map<String, PeerShare>> computePlans(List<String> members,
      Supplier<List<String>> knownMembers) {
    return members.stream()
        .collect(
            Collectors.toMap(member -> member,
                member -> ForwardingPlan.computeRole(member, knownMembers.get()).sharesByParent()));
  }

  private static List<String> createMembers(int memberCount) {
    return IntStream.range(0, memberCount).mapToObj(index -> "proxy-" + index + ":7400").toList();
  }
}
