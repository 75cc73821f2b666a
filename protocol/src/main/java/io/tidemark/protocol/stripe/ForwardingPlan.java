package io.tidemark.protocol.stripe;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Arranges the receivers of one log in one tree per group of slots. Only a tree's root reads from a replica, so the
 * replicas send the stream once.
 *
 * <p>
 * Each receiver computes the plan from the members that it knows. A parent always precedes its child in an order that
 * depends only on the group and on their two names, so no cycle can form even if those lists differ. See
 * journal/decisions/116-forwarding-between-proxies.md.
 */
public final class ForwardingPlan {
  private static final int MAX_CHILD_COUNT = 5;
  /** A member sends at most twice the stream. */
  private static final int MAX_SENT_GROUP_COUNT = 2 * Slots.GROUP_COUNT;
  /** A link carries at most a quarter of the stream. */
  private static final int MAX_LINK_GROUP_COUNT = Slots.GROUP_COUNT / 4;

  private static final class Member<K> {
    final K key;
    final String name;
    final Map<K, PeerShare> sharesByParent = new LinkedHashMap<>();
    int sentGroupCount;
    /** In the tree that is being built, as is {@link #childCount}. */
    int depth;
    int childCount;

    Member(K key) {
      this.key = key;
      name = String.valueOf(key);
    }

    long computeRank(int groupIndex) {
      return Slots.mixBits((long) name.hashCode() * Slots.GROUP_COUNT + groupIndex);
    }

    int countGroupsFrom(Member<K> parent) {
      return Long.bitCount(sharesByParent.getOrDefault(parent.key, PeerShare.NONE).slotMask()) / Slots.GROUP_SIZE;
    }
  }

  private ForwardingPlan() {}

  /**
   * Returns the slots that {@code receiver} takes from each of its parents. It takes the others from replicas.
   *
   * @param members the receivers of the log, each with a {@code toString} that is the same in every process
   */
  public static <K> Map<K, PeerShare> computeShares(K receiver, Collection<K> members) {
    var self = new Member<>(receiver);
    List<Member<K>> allMembers = Stream.concat(Stream.of(self),
        members.stream().distinct().filter(key -> !key.equals(receiver)).map(Member<K>::new)).toList();
    for (int groupIndex = 0; groupIndex < Slots.GROUP_COUNT; groupIndex++) {
      buildTree(allMembers, groupIndex);
    }
    return self.sharesByParent;
  }

  /** A member for which no predecessor has capacity becomes a further root. */
  private static <K> void buildTree(List<Member<K>> members, int groupIndex) {
    List<Member<K>> ordered = members.stream().sorted(Comparator
        .<Member<K>>comparingLong(member -> member.computeRank(groupIndex)).thenComparing(member -> member.name))
        .toList();
    for (int index = 0; index < ordered.size(); index++) {
      Member<K> child = ordered.get(index);
      child.depth = 0;
      child.childCount = 0;
      ordered.subList(0, index).stream()
          .filter(parent -> parent.childCount < MAX_CHILD_COUNT && parent.sentGroupCount < MAX_SENT_GROUP_COUNT
              && child.countGroupsFrom(parent) < MAX_LINK_GROUP_COUNT)
          .min(Comparator.<Member<K>>comparingInt(parent -> parent.depth).thenComparingInt(child::countGroupsFrom)
              .thenComparingInt(parent -> parent.sentGroupCount))
          .ifPresent(parent -> {
            parent.childCount++;
            parent.sentGroupCount++;
            child.depth = parent.depth + 1;
            child.sharesByParent.merge(parent.key, new PeerShare(Slots.getGroupMask(groupIndex), child.depth),
                PeerShare::mergeWith);
          });
    }
  }
}
