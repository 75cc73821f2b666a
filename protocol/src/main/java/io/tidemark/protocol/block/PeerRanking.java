package io.tidemark.protocol.block;

import io.tidemark.protocol.model.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Selects a proxy's peers among all proxies of a log, and ranks them for each unit of the log. A proxy waits only for a
 * peer of a higher rank than its own, so the requests for a unit form a tree whose root alone asks a replica.
 *
 * <p>
 * The proxies form a ring, ordered by rack, and each has the peers at the same few distances along it. The root of a
 * unit is the proxy with the highest hash for it. The rank falls with the number of hops from the root, and then with
 * the hash. With up to {@link #MAX_PEER_COUNT} others all are peers, and only the hash counts, so the ranks agree even
 * while the proxies know different members.
 */
public final class PeerRanking {
  public static final int MAX_PEER_COUNT = 16;

  /** A proxy that follows the log. */
  public record Member(Address address, String rack) {}

  private final List<Member> members;
  private final long[] seeds;
  private final int ownIndex;
  private final Map<Address, Integer> peerIndexes = new LinkedHashMap<>();
  /** The hops between two members, by their distance along the ring. */
  private final int[] hopCounts;

  /** {@code others} must not contain {@code self}. */
  public PeerRanking(long logId, Member self, Set<Member> others) {
    members = new ArrayList<>(others);
    members.add(self);
    members.sort(Comparator.comparing(Member::rack).thenComparing(member -> member.address().toString()));
    seeds = members.stream().mapToLong(member -> mixBits(mixBits(member.address().toString().hashCode()) + logId))
        .toArray();
    ownIndex = members.indexOf(self);
    Set<Integer> steps = selectSteps(members.size());
    for (int step : steps) {
      int index = (ownIndex + step) % members.size();
      peerIndexes.put(members.get(index).address(), index);
    }
    hopCounts = others.size() <= MAX_PEER_COUNT ? new int[members.size()] : countHops(members.size(), steps);
  }

  public Set<Address> getPeers() {
    return peerIndexes.keySet();
  }

  /** Returns the number of the log's proxies, this one included. */
  public int getMemberCount() {
    return members.size();
  }

  /** Returns whether {@code peer} is a peer in the rack of this proxy. */
  public boolean isInSameRack(Address peer) {
    Integer index = peerIndexes.get(peer);
    return index != null && members.get(index).rack().equals(members.get(ownIndex).rack());
  }

  /** Returns the peers that rank above this proxy for the unit of {@code unitNumber}, the preferred one first. */
  public List<Address> listHigherPeers(long unitNumber) {
    long[] hashes = Arrays.stream(seeds).map(seed -> mixBits(seed + unitNumber)).toArray();
    int rootIndex = IntStream.range(0, hashes.length)
        .reduce((first, second) -> hashes[first] >= hashes[second] ? first : second).orElseThrow();
    Comparator<Integer> byHops =
        Comparator.comparingInt(index -> hopCounts[Math.floorMod(index - rootIndex, hopCounts.length)]);
    Comparator<Integer> byHash = (first, second) -> Long.compare(hashes[second], hashes[first]);
    Comparator<Integer> byRank = byHops.thenComparing(byHash);
    // Among direct peers, a hop within the rack would put a large part of the log on one link.
    Comparator<Integer> byPreference = members.size() <= MAX_PEER_COUNT + 1
        ? byRank
        : byHops.thenComparing(index -> !isInSameRack(members.get(index).address())).thenComparing(byHash);
    return peerIndexes.values().stream().filter(index -> byRank.compare(index, ownIndex) < 0).sorted(byPreference)
        .map(index -> members.get(index).address()).toList();
  }

  /** Returns the distances to the peers: all of them, or a geometric series in both directions. */
  private static Set<Integer> selectSteps(int memberCount) {
    Set<Integer> steps = new LinkedHashSet<>();
    int step = 0;
    for (int index = 0; index < MAX_PEER_COUNT / 2 && step < memberCount / 2; index++) {
      step = Math.max(step + 1, (int) Math.pow(memberCount / 2.0, 2.0 * index / MAX_PEER_COUNT));
      steps.add(step);
      steps.add(memberCount - step);
    }
    return steps;
  }

  private static int[] countHops(int memberCount, Set<Integer> steps) {
    int[] counts = new int[memberCount];
    Deque<Integer> queue = new ArrayDeque<>(List.of(0));
    while (!queue.isEmpty()) {
      int distance = queue.remove();
      for (int step : steps) {
        int next = (distance + step) % memberCount;
        if (next != 0 && counts[next] == 0) {
          counts[next] = counts[distance] + 1;
          queue.add(next);
        }
      }
    }
    return counts;
  }

  /** A bijection in which each input bit affects all output bits. */
  private static long mixBits(long value) {
    long mixed = value;
    for (int round = 0; round < 3; round++) {
      mixed = (mixed ^ mixed >>> 31) * 0x9E3779B97F4A7C15L;
    }
    return mixed ^ mixed >>> 29;
  }
}
