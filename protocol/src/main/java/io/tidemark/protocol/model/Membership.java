package io.tidemark.protocol.model;

import io.tidemark.protocol.codec.Codec;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The replicas of a log. It is an entry of that log, and a replica acts on the newest one that it holds, committed or
 * not. Every list is ascending.
 *
 * <p>
 * A change takes three entries. The first names the target, whose new nodes copy the log as learners. The second is
 * {@code joint}: every quorum needs a majority of {@code voters} and a majority of {@code targetVoters}. The third
 * makes the target the voters.
 *
 * @param index the index of the entry, or 0 for the membership with which the log was created
 * @param term the term of that entry
 * @param epoch the number of the request that set the target; a request with a lower number is ignored
 * @param targetVoters equal to {@code voters} unless a change is in progress
 * @param readReplicas the nodes that copy committed entries and never vote; one that is still among {@code voters} is a
 *        voter until the change ends
 */
public record Membership(long index, long term, long epoch, List<Integer> voters, List<Integer> targetVoters,
    boolean joint, List<Integer> readReplicas) {
  public static final Codec<Membership> CODEC = Codec.of(Membership.class);
  public static final int MAX_VOTER_COUNT = 7;
  public static final int MAX_READ_REPLICA_COUNT = 256;

  /** What a node is to a log. */
  public enum Role {
    VOTER,
    /** Copies the log from the leader in order to become a voter, and counts toward no quorum. */
    LEARNER,
    READ_REPLICA,
    /** Is not a member yet, or no longer. */
    NONE
  }

  /** Returns the membership of a new log. */
  public static Membership createInitial(List<Integer> voters) {
    List<Integer> sorted = voters.stream().sorted().toList();
    return new Membership(0, 0, 0, sorted, sorted, false, List.of());
  }

  /** Returns whether the voters differ from the target. */
  public boolean isChanging() {
    return !voters.equals(targetVoters);
  }

  /** Returns whether this entry is later than {@code other}'s, in the order by which elections compare logs. */
  public boolean isNewerThan(Membership other) {
    return term > other.term || term == other.term && index > other.index;
  }

  /** Returns whether the log was created with a voter on the node, and this is the membership of that time. */
  public boolean isFounder(int nodeId) {
    return index == 0 && voters.contains(nodeId);
  }

  public Role getRole(int nodeId) {
    if (voters.contains(nodeId)) {
      return Role.VOTER;
    }
    if (targetVoters.contains(nodeId)) {
      return joint ? Role.VOTER : Role.LEARNER;
    }
    return readReplicas.contains(nodeId) ? Role.READ_REPLICA : Role.NONE;
  }

  /** Returns the sets of which a quorum needs a majority each. */
  public List<List<Integer>> getVoterSets() {
    return joint ? List.of(voters, targetVoters) : List.of(voters);
  }

  /** Returns whether the nodes that {@code isCounted} accepts include a majority of each voter set. */
  public boolean isQuorum(IntPredicate isCounted) {
    return getVoterSets().stream().allMatch(set -> isMajority(set, isCounted));
  }

  /** Returns whether {@code isCounted} accepts more than half of {@code nodeIds}. */
  public static boolean isMajority(List<Integer> nodeIds, IntPredicate isCounted) {
    return nodeIds.stream().filter(isCounted::test).count() > nodeIds.size() / 2;
  }

  /** Returns the members that have one of {@code roles}, ascending. */
  public List<Integer> listMembers(Role... roles) {
    List<Role> selected = List.of(roles);
    return listMembers().stream().filter(nodeId -> selected.contains(getRole(nodeId))).toList();
  }

  /** Returns every member, ascending. */
  public List<Integer> listMembers() {
    return Stream.of(voters, targetVoters, readReplicas).flatMap(List::stream).distinct().sorted().toList();
  }
}
