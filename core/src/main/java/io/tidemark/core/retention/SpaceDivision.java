package io.tidemark.core.retention;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * A division of the nodes' disks between logs, as a pure function of their use.
 *
 * <p>
 * Every log first keeps what it needs of the budget that it has, so that the growth of one log never pushes another
 * toward eviction. What is left goes to logs below their {@code max-bytes}, then to sharing logs below their need, and
 * the surplus to all sharing logs by write rate.
 */
public final class SpaceDivision {
  /**
   * What each further log on a node takes beyond its budget: a state checkpoint and an index for each of about 64
   * segments, however small those are. {@link #computeUsableBytes} covers the first log's.
   */
  public static final long LOG_OVERHEAD_BYTES = 2 << 20;

  /** A budget that is needed is one of which the pinned bytes take this much, which is below the eviction threshold. */
  private static final double TARGET_UTILIZATION = 0.8;
  /** A log also needs room for its appends of this long, unless those of all logs exceed a fraction of the space. */
  private static final int LOOKAHEAD_SECONDS = 10;
  private static final int LOOKAHEAD_SPACE_DIVISOR = 4;
  /** An idle log keeps this fraction of an equal share, so that it can take a burst before the next division. */
  private static final int IDLE_SHARE_DIVISOR = 8;
  /** With this many logs on a node, a fifth of the surplus stays free, so that most creations shrink no other log. */
  private static final int MIN_LOG_COUNT_FOR_POOL = 8;

  /**
   * One log, or one that is about to be created and so has the budget 0.
   *
   * @param maxBytes the setting; 0 for a log that shares space
   * @param occupiedBytes what the log may take until a command changes it: at least its budget and its use
   * @param peakPinnedBytes the highest recent value of {@code pinnedBytes}
   */
  public record Claim(String name, List<Integer> voters, long maxBytes, long budgetBytes, long occupiedBytes,
      long pinnedBytes, long peakPinnedBytes, long appendBytesPerSecond) {
    boolean isShared() {
      return maxBytes == 0;
    }
  }

  /**
   * The outcome for one log.
   *
   * @param targetBytes the budget that the log has once all steps are done
   * @param nextBytes the budget to set now; raising every log to it overcommits no node
   * @param canGrow whether a later division could give it noticeably more than {@code targetBytes}
   */
  public record Allocation(long targetBytes, long nextBytes, boolean canGrow) {}

  private final List<Claim> claims;
  private final boolean expectsCreations;
  /** For each claim, the indexes of its nodes in every array of values per node. */
  private final int[][] hosts;
  private final long[] capacities;
  private final long[] neededBytes;
  private final long[] targetBytes;

  private SpaceDivision(List<Claim> claims, Map<Integer, Long> capacitiesByNodeId, boolean expectsCreations) {
    this.claims = claims;
    this.expectsCreations = expectsCreations;
    Map<Integer, Integer> indexesByNodeId = new HashMap<>();
    hosts = new int[claims.size()][];
    for (int index = 0; index < claims.size(); index++) {
      List<Integer> nodeIds = claims.get(index).voters();
      hosts[index] = new int[nodeIds.size()];
      Arrays.setAll(hosts[index],
          host -> indexesByNodeId.computeIfAbsent(nodeIds.get(host), _ -> indexesByNodeId.size()));
    }
    capacities = new long[indexesByNodeId.size()];
    long[] logCounts = sumByNode(_ -> 1);
    indexesByNodeId.forEach((nodeId, node) -> capacities[node] = Math.max(0,
        capacitiesByNodeId.getOrDefault(nodeId, 0L) - (logCounts[node] - 1) * LOG_OVERHEAD_BYTES));
    neededBytes = new long[claims.size()];
    targetBytes = new long[claims.size()];
  }

  /** Returns the smallest budget for a log with the setting {@code maxBytes}, which is 0 if it shares space. */
  public static long computeRequiredBytes(long maxBytes, long pinnedBytes) {
    return maxBytes > 0 ? maxBytes : Math.max(Budget.MIN_BYTES, addHeadroom(pinnedBytes));
  }

  /** Returns the part of a disk that budgets may take. The rest is for the metadata log, indexes and checkpoints. */
  public static long computeUsableBytes(long diskBytes) {
    return Math.clamp(diskBytes - diskBytes / 32 - (4 << 20), 0, Budget.MAX_BYTES);
  }

  /** Returns one allocation per claim, in order. {@code capacitiesByNodeId} has the usable bytes of every voter. */
  public static List<Allocation> divideSpace(List<Claim> claims, Map<Integer, Long> capacitiesByNodeId) {
    return divideSpace(claims, capacitiesByNodeId, false);
  }

  /** With {@code expectsCreations}, half of the surplus stays free and a log grows only when it needs to. */
  public static List<Allocation> divideSpace(List<Claim> claims, Map<Integer, Long> capacitiesByNodeId,
      boolean expectsCreations) {
    return new SpaceDivision(claims, capacitiesByNodeId, expectsCreations).computeAllocations();
  }

  private List<Allocation> computeAllocations() {
    long[] sharedCounts = sumByNode(index -> claims.get(index).isShared() ? 1 : 0);
    computeNeeds(sharedCounts);
    Arrays.setAll(targetBytes, index -> Math.min(claims.get(index).budgetBytes(), neededBytes[index]));
    fillDeficitsInOrder(false);
    fillSharedDeficitsEvenly();
    fillDeficitsInOrder(true);
    long[] surplus = computeRoom(index -> targetBytes[index]);
    long[] potentialBytes = new long[claims.size()];
    Arrays.setAll(potentialBytes, index -> targetBytes[index] + findMinimum(index, node -> surplus[node]));
    distributeSurplus(surplus, sharedCounts);
    long[] nextBytes = computeNextSteps();
    return IntStream.range(0, claims.size()).mapToObj(index -> new Allocation(targetBytes[index], nextBytes[index],
        claims.get(index).isShared() && (potentialBytes[index] > targetBytes[index] + targetBytes[index] / 32
            || nextBytes[index] < targetBytes[index] - targetBytes[index] / 32)))
        .toList();
  }

  private void computeNeeds(long[] sharedCounts) {
    long[] sharedSpace = computeRoom(index -> claims.get(index).maxBytes());
    long[] rates = sumByNode(
        index -> claims.get(index).isShared() ? claims.get(index).appendBytesPerSecond() : 0);
    for (int index = 0; index < claims.size(); index++) {
      Claim claim = claims.get(index);
      if (claim.isShared()) {
        long equalShare = findMinimum(index, node -> sharedSpace[node] / sharedCounts[node]);
        long rate = claim.appendBytesPerSecond();
        long lookaheadBytes = Math.min(rate * LOOKAHEAD_SECONDS, findMinimum(index,
            node -> scale(sharedSpace[node] / LOOKAHEAD_SPACE_DIVISOR, rate, rates[node])));
        neededBytes[index] = Math.max(Math.max(Budget.MIN_BYTES, addHeadroom(claim.pinnedBytes() + lookaheadBytes)),
            Math.clamp(addHeadroom(claim.peakPinnedBytes()), equalShare / IDLE_SHARE_DIVISOR, equalShare));
      } else {
        neededBytes[index] = claim.maxBytes();
      }
    }
  }

  /** Gives each fixed or each sharing log what it lacks, as far as there is room; earlier claims come first. */
  private void fillDeficitsInOrder(boolean shared) {
    long[] room = computeRoom(index -> targetBytes[index]);
    for (int index = 0; index < claims.size(); index++) {
      if (claims.get(index).isShared() == shared) {
        targetBytes[index] += takeRoom(room, index, neededBytes[index] - targetBytes[index]);
      }
    }
  }

  /** Gives each sharing log what it lacks, or the same fraction of it if a node has too little. */
  private void fillSharedDeficitsEvenly() {
    long[] deficits = new long[claims.size()];
    Arrays.setAll(deficits, index -> claims.get(index).isShared() ? neededBytes[index] - targetBytes[index] : 0);
    long[] room = computeRoom(index -> targetBytes[index]);
    long[] totals = sumByNode(index -> deficits[index]);
    for (int index = 0; index < claims.size(); index++) {
      long deficit = deficits[index];
      targetBytes[index] += Math.min(deficit,
          findMinimum(index, node -> scale(room[node], deficit, totals[node])));
    }
  }

  /** A quarter of the surplus is divided equally, and the rest by write rate. */
  private void distributeSurplus(long[] surplus, long[] sharedCounts) {
    long meanRate = (long) claims.stream().filter(Claim::isShared).mapToLong(Claim::appendBytesPerSecond).average()
        .orElse(0);
    // The constant keeps the traffic of checkpoints and budget commands from deciding between idle logs.
    IntToLongFunction getWeight = index -> claims.get(index).isShared()
        ? (64 << 10) + meanRate + 3 * claims.get(index).appendBytesPerSecond()
        : 0;
    long[] totals = sumByNode(getWeight);
    for (int index = 0; index < claims.size(); index++) {
      long weight = getWeight.applyAsLong(index);
      targetBytes[index] += findMinimum(index, node -> {
        long bytes = scale(surplus[node], weight, totals[node]);
        if (expectsCreations) {
          return bytes / 2;
        }
        return sharedCounts[node] >= MIN_LOG_COUNT_FOR_POOL ? bytes - bytes / 5 : bytes;
      });
    }
  }

  /** Grows a log only into space that is free now, and shrinks logs only on nodes that lack such space. */
  private long[] computeNextSteps() {
    long[] growthBytes = new long[claims.size()];
    Arrays.setAll(growthBytes, this::computeWorthwhileGrowth);
    long[] demand = sumByNode(index -> claims.get(index).occupiedBytes() + growthBytes[index]);
    long[] free = computeRoom(index -> claims.get(index).occupiedBytes());
    long[] nextBytes = new long[claims.size()];
    for (int index = 0; index < claims.size(); index++) {
      Claim claim = claims.get(index);
      long grantedBytes = takeRoom(free, index, growthBytes[index]);
      boolean isContended = Arrays.stream(hosts[index])
          .anyMatch(node -> demand[node] > capacities[node]);
      nextBytes[index] = isContended && targetBytes[index] < claim.budgetBytes()
          ? targetBytes[index]
          : claim.budgetBytes() + grantedBytes;
    }
    return nextBytes;
  }

  /** Small gains beyond the need are skipped, since each costs commands in several logs. */
  private long computeWorthwhileGrowth(int index) {
    Claim claim = claims.get(index);
    long growthBytes = targetBytes[index] - claim.budgetBytes();
    boolean isWorthwhile = claim.budgetBytes() < neededBytes[index]
        ? growthBytes > 0
        : growthBytes > claim.budgetBytes() / 4 && !expectsCreations;
    return isWorthwhile && targetBytes[index] >= Budget.MIN_BYTES ? growthBytes : 0;
  }

  private long[] sumByNode(IntToLongFunction getAmount) {
    long[] sums = new long[capacities.length];
    for (int index = 0; index < claims.size(); index++) {
      long amount = getAmount.applyAsLong(index);
      for (int node : hosts[index]) {
        sums[node] = Math.min(Long.MAX_VALUE / 2, sums[node] + amount);
      }
    }
    return sums;
  }

  /** Returns each node's capacity less the amounts of its logs, or 0. */
  private long[] computeRoom(IntToLongFunction getAmount) {
    long[] room = sumByNode(getAmount);
    Arrays.setAll(room, node -> Math.max(0, capacities[node] - room[node]));
    return room;
  }

  /** Subtracts up to {@code requestedBytes} from the room on each of a log's nodes, and returns how much. */
  private long takeRoom(long[] room, int index, long requestedBytes) {
    long takenBytes = Math.min(requestedBytes, findMinimum(index, node -> room[node]));
    for (int node : hosts[index]) {
      room[node] -= takenBytes;
    }
    return takenBytes;
  }

  private long findMinimum(int index, IntToLongFunction getByNode) {
    long minimum = hosts[index].length == 0 ? 0 : Long.MAX_VALUE;
    for (int node : hosts[index]) {
      minimum = Math.min(minimum, getByNode.applyAsLong(node));
    }
    return minimum;
  }

  private static long addHeadroom(long bytes) {
    return (long) (bytes / TARGET_UTILIZATION);
  }

  /** Returns {@code amount * part / total}, rounded down, without overflow. */
  private static long scale(long amount, long part, long total) {
    if (part == 0) {
      return 0;
    }
    return Math.multiplyHigh(amount, part) == 0 && amount * part >= 0
        ? amount * part / total
        : BigInteger.valueOf(amount).multiply(BigInteger.valueOf(part)).divide(BigInteger.valueOf(total)).longValue();
  }
}
