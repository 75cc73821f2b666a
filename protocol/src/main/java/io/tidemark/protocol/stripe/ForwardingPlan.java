package io.tidemark.protocol.stripe;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Arranges the receivers of one log in one tree per slot. Only a tree's root reads from a replica, so the replicas send
 * the stream about once. The trees are as flat as possible: every link then carries a small part of the stream, and a
 * late receiver delays only its own slots. If a parent fails, its first child reads from a replica, and is the backup
 * of the other children.
 *
 * <p>
 * Each receiver computes the plan from the members that it knows. A parent always precedes its child in an order that
 * depends only on the slot and on their two names, so no cycle can form even if those lists differ. See
 * journal/decisions/159-flat-forwarding.md.
 */
public final class ForwardingPlan {
  private static final int MAX_CHILD_COUNT = 20;
  /** A member sends at most about 1.5 times the stream. */
  private static final int MAX_SENT_SLOT_COUNT = 100;
  /** A link carries at most a quarter of the stream. */
  private static final int MAX_LINK_SLOT_COUNT = Slots.COUNT / 4;
  /** A lower limit would make more members read from the replicas, and is not needed by any link. */
  private static final int MIN_LINK_SLOT_COUNT = 7;

  private static final class Member<K> {
    final K key;
    final String name;
    final Map<K, PeerShare> sharesByParent = new LinkedHashMap<>();
    long forwardedSlotMask;
    /** In the tree that is being built, as is {@link #childCount}. */
    int depth;
    int childCount;

    Member(K key) {
      this.key = key;
      name = String.valueOf(key);
    }

    int countForwardedSlots() {
      return Long.bitCount(forwardedSlotMask);
    }

    long computeRank(int slot) {
      return Slots.mixBits((long) name.hashCode() * Slots.COUNT + slot);
    }
  }

  /**
   * One receiver's part in the plan.
   *
   * @param sharesByParent the slots that it takes from each parent; it takes the others from replicas
   * @param forwardedSlotMask the slots that other receivers take from it
   */
  public record Role<K>(Map<K, PeerShare> sharesByParent, long forwardedSlotMask) {}

  private ForwardingPlan() {}

  /**
   * Computes the plan, and returns the part of {@code receiver}.
   *
   * @param members the receivers of the log, each with a {@code toString} that is the same in every process
   */
  public static <K> Role<K> computeRole(K receiver, Collection<K> members) {
    var self = new Member<>(receiver);
    List<Member<K>> allMembers = Stream.concat(Stream.of(self),
        members.stream().distinct().filter(key -> !key.equals(receiver)).map(Member<K>::new)).toList();
    int maxChildCount = Math.max(1, Math.min(allMembers.size() - 1, MAX_CHILD_COUNT));
    // The slowest link with the most slots limits how fast all members catch up.
    int balancedSlotCount = Math.max(MIN_LINK_SLOT_COUNT, Slots.COUNT / maxChildCount);
    int maxForwardedSlotCount =
        Math.min(Math.min(MAX_LINK_SLOT_COUNT, MAX_SENT_SLOT_COUNT / maxChildCount), balancedSlotCount);
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      buildTree(allMembers, slot, maxForwardedSlotCount);
    }
    return new Role<>(self.sharesByParent, self.forwardedSlotMask);
  }

  /** A member for which no predecessor has capacity becomes a further root. */
  private static <K> void buildTree(List<Member<K>> members, int slot, int maxForwardedSlotCount) {
    List<Member<K>> ordered = members.stream().sorted(Comparator
        .<Member<K>>comparingLong(member -> member.computeRank(slot)).thenComparing(member -> member.name))
        .toList();
    Member<K> parent = null;
    Member<K> firstChild = null;
    for (int index = 0; index < ordered.size(); index++) {
      Member<K> child = ordered.get(index);
      child.depth = 0;
      child.childCount = 0;
      if (parent == null || parent.childCount == MAX_CHILD_COUNT) {
        parent = selectForwarder(ordered.subList(0, index), maxForwardedSlotCount);
        firstChild = null;
      }
      if (parent != null) {
        parent.forwardedSlotMask |= 1L << slot;
        parent.childCount++;
        child.depth = parent.depth + 1;
        child.sharesByParent.merge(parent.key, new PeerShare(1L << slot, 0, child.depth), PeerShare::mergeWith);
        if (firstChild == null) {
          firstChild = child;
        } else {
          child.sharesByParent.merge(firstChild.key, new PeerShare(0, 1L << slot, 1), PeerShare::mergeWith);
        }
      }
    }
  }

  private static <K> @Nullable Member<K> selectForwarder(List<Member<K>> candidates, int maxForwardedSlotCount) {
    return candidates.stream()
        .filter(member -> member.childCount == 0 && member.countForwardedSlots() < maxForwardedSlotCount)
        .min(Comparator.<Member<K>>comparingInt(member -> member.depth).thenComparingInt(Member::countForwardedSlots))
        .orElse(null);
  }
}
