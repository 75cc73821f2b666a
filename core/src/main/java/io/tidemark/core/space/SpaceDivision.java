package io.tidemark.core.space;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * A division of the nodes' disks between logs, as a pure function of their use.
 *
 * <p>
 * Every log has a guaranteed minimum: its {@code max-bytes}, or what a sharing log pins plus headroom. Sharing logs
 * divide the rest by max-min fairness, weighted by write rate: first up to what each is about to fill, then without a
 * limit. A smaller budget causes cuts, so no log shrinks for a creation, a {@code max-bytes} or a request that cannot
 * be granted in full.
 */
public final class SpaceDivision {
  /**
   * What each further log on a node takes beyond its budget: a state checkpoint and an index for each of about 64
   * segments, however small those are. {@link #computeUsableBytes} covers the first log's.
   */
  public static final long LOG_OVERHEAD_BYTES = 2 << 20;

  /** A budget that is needed is one of which the pinned bytes take this much, which is below the eviction threshold. */
  private static final double TARGET_UTILIZATION = 0.8;
  /** A sharing log's demand is this multiple of its use, with which it can grow by half before a cut. */
  private static final double DEMAND_FACTOR = 2.5;

  /** The hysteresis: a log that has its minimum grows only by more than this fraction of its budget. */
  private static final int MIN_GROWTH_DIVISOR = 4;

  /** Bounds the progressive filling. Each round saturates a node or satisfies a log, and most do many of both. */
  private static final int MAX_FILLING_ROUNDS = 8;

  /** A log also needs room for its appends of this long, unless those of all logs exceed a fraction of the space. */
  private static final int LOOKAHEAD_SECONDS = 10;
  private static final int LOOKAHEAD_SPACE_DIVISOR = 4;
  /** An idle log keeps this fraction of an equal share, so that it can take a burst before the next division. */
  private static final int IDLE_SHARE_DIVISOR = 8;
  /** With this many logs on a node, a fifth of the surplus stays free, so that most creations shrink no other log. */
  private static final int MIN_LOG_COUNT_FOR_POOL = 8;

  /** How much is known about a log, which limits the reasons for which it may shrink. */
  public enum Certainty {
    COMPLETE,
    /** Its earlier peaks are unknown, so it gives up space only for what other logs need. */
    PEAK_UNKNOWN,
    /** It does not answer. It keeps what it occupies, and since that may be more, its neighbors take no surplus. */
    UNAVAILABLE
  }

  /**
   * One log, or one that is about to be created and so has the budget 0.
   *
   * @param maxBytes the setting; 0 for a log that shares space
   * @param occupiedBytes what the log may take until a command changes it: at least its budget and its use
   * @param usedBytes the use, including the records that nothing pins
   * @param peakPinnedBytes the highest recent value of {@code pinnedBytes}
   * @param requestedBytes the lowest budget that admits a waiting append or upload, or 0
   */
  public record Claim(String name, List<Integer> voters, long maxBytes, long budgetBytes, long occupiedBytes,
      long usedBytes, long pinnedBytes, long peakPinnedBytes, long appendBytesPerSecond, Certainty certainty,
      long requestedBytes) {
    /** Describes a log whose figures are complete, and all of whose use is pinned. */
    public Claim(String name, List<Integer> voters, long maxBytes, long budgetBytes, long occupiedBytes,
        long pinnedBytes, long peakPinnedBytes, long appendBytesPerSecond) {
      this(name, voters, maxBytes, budgetBytes, occupiedBytes, pinnedBytes, pinnedBytes, peakPinnedBytes,
          appendBytesPerSecond, Certainty.COMPLETE, 0);
    }

    long computeRequiredBytes() {
      return SpaceDivision.computeRequiredBytes(maxBytes, budgetBytes, pinnedBytes);
    }

    boolean isCreation() {
      return budgetBytes == 0 && certainty != Certainty.UNAVAILABLE;
    }

    long computeOverflowBytes() {
      return isShared() ? 0 : Math.max(0, Math.min(pinnedBytes, occupiedBytes) - maxBytes);
    }

    boolean isShared() {
      return maxBytes == 0 && certainty != Certainty.UNAVAILABLE;
    }
  }

  /**
   * The outcome for one log.
   *
   * @param targetBytes the budget that the log has once all steps are done; for a creation that does not fit, the
   *        most that it could get
   * @param nextBytes the budget to set now; raising every log to it overcommits no node
   * @param canGrow whether a later division could give it noticeably more than {@code targetBytes}
   */
  public record Allocation(long targetBytes, long nextBytes, boolean canGrow) {}

  private final List<Claim> claims;
  private final boolean expectsCreations;
  /** The claims that cannot be granted in full, by index, each with the budget that there is room for. */
  private final Map<Integer, Long> unmetClaims;
  /** For each claim, the indexes of its nodes in every array of values per node. */
  private final int[][] hosts;
  private final long[] capacities;
  /** By node, what fixed logs pin beyond their budgets. No command releases it. */
  private final long[] overflowBytes;
  private final long[] neededBytes;
  private final long[] targetBytes;
  private final long[] weights;

  private SpaceDivision(List<Claim> claims, Map<Integer, Long> capacitiesByNodeId, boolean expectsCreations,
      Map<Integer, Long> unmetClaims) {
    this.unmetClaims = unmetClaims;
    this.claims = claims;
    this.expectsCreations = expectsCreations;
    Map<Integer, Integer> indexesByNodeId = new HashMap<>();
    hosts = new int[claims.size()][];
    for (int index = 0; index < claims.size(); index++) {
      List<Integer> nodeIds = isRefusedCreation(index) ? List.of() : claims.get(index).voters();
      hosts[index] = new int[nodeIds.size()];
      Arrays.setAll(hosts[index],
          host -> indexesByNodeId.computeIfAbsent(nodeIds.get(host), _ -> indexesByNodeId.size()));
    }
    capacities = new long[indexesByNodeId.size()];
    long[] logCounts = sumByNode(_ -> 1);
    indexesByNodeId.forEach((nodeId, node) -> capacities[node] = Math.max(0,
        capacitiesByNodeId.getOrDefault(nodeId, 0L) - (logCounts[node] - 1) * LOG_OVERHEAD_BYTES));
    overflowBytes = sumByNode(index -> claims.get(index).computeOverflowBytes());
    neededBytes = new long[claims.size()];
    targetBytes = new long[claims.size()];
    weights = new long[claims.size()];
  }

  /** Returns the smallest budget for a new log with the setting {@code maxBytes}, which is 0 if it shares space. */
  public static long computeRequiredBytes(long maxBytes) {
    return Math.max(Budget.MIN_BYTES, maxBytes);
  }

  /** Returns the budget below which no division takes a log. It never exceeds the budget that the log has. */
  public static long computeRequiredBytes(long maxBytes, long budgetBytes, long pinnedBytes) {
    return Math.min(budgetBytes, maxBytes > 0 ? maxBytes : Math.max(Budget.MIN_BYTES, addHeadroom(pinnedBytes)));
  }

  /** Returns whether a sharing log's budget covers its demand, even after its next appends. */
  public static boolean hasAmpleRoom(long budgetBytes, long usedBytes, long appendBytesPerSecond) {
    return (usedBytes + (double) appendBytesPerSecond * LOOKAHEAD_SECONDS) * DEMAND_FACTOR <= budgetBytes;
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
    Map<Integer, Long> unmetClaims = new HashMap<>();
    while (true) {
      int previousCount = unmetClaims.size();
      List<Allocation> allocations =
          new SpaceDivision(claims, capacitiesByNodeId, expectsCreations, unmetClaims).computeAllocations();
      if (unmetClaims.size() == previousCount) {
        return allocations;
      }
    }
  }

  /** The result is void if the call adds to {@code unmetClaims}. */
  private List<Allocation> computeAllocations() {
    long[] sharedCounts = sumByNode(index -> claims.get(index).isShared() ? 1 : 0);
    computeNeeds(sharedCounts);
    computeWeights();
    // A log keeps what it needs of its present budget, so that the growth of another never pushes it toward eviction.
    Arrays.setAll(targetBytes, index -> Math.min(neededBytes[index], claims.get(index).computeRequiredBytes()));
    fillFairly(index -> Math.min(claims.get(index).budgetBytes(), neededBytes[index]));
    grantFixedBudgets();
    fillFairly(index -> neededBytes[index]);
    grantRequests();
    long[] surplus = computeFreeBytes(index -> targetBytes[index]);
    long[] potentialBytes = new long[claims.size()];
    Arrays.setAll(potentialBytes, index -> targetBytes[index] + findMinimum(index, node -> surplus[node]));
    fillFairly(index -> (long) (claims.get(index).usedBytes() * DEMAND_FACTOR));
    long[] idleBytes = computeFreeBytes(index -> targetBytes[index]);
    Arrays.setAll(idleBytes, node -> idleBytes[node] - computePoolBytes(idleBytes[node], sharedCounts[node]));
    fillFairly(_ -> Budget.MAX_BYTES, idleBytes);
    long[] nextBytes = computeNextSteps();
    List<Allocation> allocations = new ArrayList<>();
    for (int index = 0; index < claims.size(); index++) {
      long target = targetBytes[index];
      if (claims.get(index).isCreation() && target < Budget.MIN_BYTES) {
        unmetClaims.putIfAbsent(index, target);
      }
      boolean canGrow = (claims.get(index).isShared() || target < claims.get(index).maxBytes())
          && (potentialBytes[index] > target + target / 32 || nextBytes[index] < target - target / 32);
      allocations.add(isRefusedCreation(index)
          ? new Allocation(Objects.requireNonNull(unmetClaims.get(index)), 0, false)
          : new Allocation(target, nextBytes[index], canGrow));
    }
    return allocations;
  }

  private boolean isRefusedCreation(int index) {
    return claims.get(index).isCreation() && unmetClaims.containsKey(index);
  }

  private void computeNeeds(long[] sharedCounts) {
    Arrays.setAll(neededBytes, index -> computeFixedNeed(index, sharedCounts));
    long[] sharedSpace = computeFreeBytes(index -> neededBytes[index]);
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
      }
    }
  }

  /** A {@code max-bytes} that does not fit reserves nothing: next to sharing logs, the log grows with its use. */
  private long computeFixedNeed(int index, long[] sharedCounts) {
    Claim claim = claims.get(index);
    if (claim.isShared() || !unmetClaims.containsKey(index)
        || Arrays.stream(hosts[index]).allMatch(node -> sharedCounts[node] == 0)) {
      return claim.maxBytes();
    }
    long lookaheadBytes = Math.min(claim.appendBytesPerSecond() * LOOKAHEAD_SECONDS, claim.budgetBytes());
    return Math.clamp(addHeadroom(claim.pinnedBytes() + lookaheadBytes), claim.budgetBytes(), claim.maxBytes());
  }

  /** A quarter of the space is divided equally, and the rest by write rate. */
  private void computeWeights() {
    long meanRate =
        (long) claims.stream().filter(Claim::isShared).mapToLong(Claim::appendBytesPerSecond).average().orElse(0);
    // The constant keeps the traffic of checkpoints and budget commands from deciding between idle logs.
    Arrays.setAll(weights,
        index -> claims.get(index).isShared() ? (64 << 10) + meanRate + 3 * claims.get(index).appendBytesPerSecond()
            : 0);
  }

  /** Gives each fixed log what it lacks, earlier claims first, or adds it to {@code unmetClaims}. */
  private void grantFixedBudgets() {
    long[] room = computeFreeBytes(index -> targetBytes[index]);
    for (int index = 0; index < claims.size(); index++) {
      if (claims.get(index).isShared()) {
        continue;
      }
      long availableBytes = targetBytes[index] + findMinimum(index, node -> room[node]);
      if (availableBytes < neededBytes[index] && !unmetClaims.containsKey(index)) {
        unmetClaims.put(index, availableBytes);
      } else {
        targetBytes[index] += allocateBytes(room, index, neededBytes[index] - targetBytes[index]);
      }
    }
  }

  /**
   * Grants each {@code requestedBytes} in full or not at all, since a part of it would cut other logs in vain. A fixed
   * log requests more than its {@code max-bytes} only for a snapshot that frees it.
   */
  private void grantRequests() {
    long[] room = computeFreeBytes(index -> targetBytes[index]);
    for (int index = 0; index < claims.size(); index++) {
      Claim claim = claims.get(index);
      long goalBytes = Math.min(addHeadroom(claim.requestedBytes()),
          claim.isShared() ? Budget.MAX_BYTES : Math.max(claim.maxBytes(), claim.requestedBytes()));
      long heldBytes = targetBytes[index] + claim.computeOverflowBytes();
      if (goalBytes > targetBytes[index]
          && claim.requestedBytes() <= heldBytes + findMinimum(index, node -> room[node])) {
        targetBytes[index] = heldBytes + allocateBytes(room, index, Math.max(0, goalBytes - heldBytes));
        neededBytes[index] = Math.max(neededBytes[index], targetBytes[index]);
        for (int node : hosts[index]) {
          overflowBytes[node] -= claim.computeOverflowBytes();
        }
      }
    }
  }

  private void fillFairly(IntToLongFunction getGoalBytes) {
    fillFairly(getGoalBytes, computeFreeBytes(index -> targetBytes[index]));
  }

  /** Raises the sharing logs toward their goals by progressive filling, which gives weighted max-min fairness. */
  private void fillFairly(IntToLongFunction getGoalBytes, long[] room) {
    int[] activeIndexes = IntStream.range(0, claims.size()).filter(index -> weights[index] > 0).toArray();
    for (int round = 0; round < MAX_FILLING_ROUNDS && activeIndexes.length > 0; round++) {
      activeIndexes = Arrays.stream(activeIndexes).filter(
          index -> targetBytes[index] < getGoalBytes.applyAsLong(index) && findMinimum(index, node -> room[node]) > 0)
          .toArray();
      double[] totalWeights = new double[room.length];
      for (int index : activeIndexes) {
        for (int node : hosts[index]) {
          totalWeights[node] += (double) weights[index];
        }
      }
      long[] initialRoom = room.clone();
      for (int index : activeIndexes) {
        long shareBytes =
            findMinimum(index, node -> (long) Math.ceil(initialRoom[node] * (weights[index] / totalWeights[node])));
        targetBytes[index] +=
            allocateBytes(room, index, Math.min(shareBytes, getGoalBytes.applyAsLong(index) - targetBytes[index]));
      }
    }
  }

  /** Returns the part of a node's {@code idleBytes} that stays free for creations. */
  private long computePoolBytes(long idleBytes, long sharedCount) {
    if (expectsCreations) {
      return idleBytes / 2;
    }
    return sharedCount >= MIN_LOG_COUNT_FOR_POOL ? idleBytes / 5 : 0;
  }

  /** Grows a log only into space that is free now, and shrinks logs only on nodes that lack such space. */
  private long[] computeNextSteps() {
    long[] growthBytes = new long[claims.size()];
    long[] unavailableCounts = sumByNode(index -> claims.get(index).certainty() == Certainty.UNAVAILABLE ? 1 : 0);
    Arrays.setAll(growthBytes, index -> isBelowNeed(index)
        || Arrays.stream(hosts[index]).allMatch(node -> unavailableCounts[node] == 0)
            ? computeWorthwhileGrowth(index)
            : 0);
    // A creation is granted once it has half of its target.
    IntToLongFunction getUrgentGrowth = index -> Math.clamp(claims.get(index).isCreation()
        ? Math.max(neededBytes[index], targetBytes[index] / 2)
        : neededBytes[index] - claims.get(index).budgetBytes(), 0, growthBytes[index]);
    long[] urgentDemand = sumByNode(index -> claims.get(index).occupiedBytes() + getUrgentGrowth.applyAsLong(index));
    long[] demand = sumByNode(index -> claims.get(index).occupiedBytes() + growthBytes[index]);
    long[] free = sumByNode(index -> claims.get(index).occupiedBytes());
    Arrays.setAll(free, node -> Math.max(0, capacities[node] - free[node]));
    // Needs come first, or another log's surplus would take the space that was freed for them.
    long[] urgentGrants = new long[claims.size()];
    Arrays.setAll(urgentGrants, index -> allocateBytes(free, index, getUrgentGrowth.applyAsLong(index)));
    long[] nextBytes = new long[claims.size()];
    for (int index = 0; index < claims.size(); index++) {
      Claim claim = claims.get(index);
      long grantedBytes = urgentGrants[index] + allocateBytes(free, index, growthBytes[index] - urgentGrants[index]);
      boolean isComplete = claim.certainty() == Certainty.COMPLETE;
      long[] relevantDemand = isComplete ? demand : urgentDemand;
      long deficitBytes = -findMinimum(index, node -> capacities[node] - relevantDemand[node]);
      // The target of a log whose peak is unknown may be far too low, so it gives up only the deficit.
      nextBytes[index] = deficitBytes > 0 && targetBytes[index] < claim.budgetBytes()
          ? Math.clamp(isComplete ? 0 : claim.occupiedBytes() - deficitBytes, targetBytes[index], claim.budgetBytes())
          : claim.budgetBytes() + grantedBytes;
      if (!claim.isShared()) {
        // Space beyond max-bytes is released when its request ends.
        nextBytes[index] = Math.min(nextBytes[index], Math.max(claim.maxBytes(), targetBytes[index]));
      }
    }
    return nextBytes;
  }

  /** Small gains beyond the need are skipped, since each costs commands in several logs. */
  private long computeWorthwhileGrowth(int index) {
    Claim claim = claims.get(index);
    long growthBytes = targetBytes[index] - claim.budgetBytes();
    boolean isWorthwhile = isBelowNeed(index)
        ? growthBytes > 0
        : growthBytes > claim.budgetBytes() / MIN_GROWTH_DIVISOR && !expectsCreations;
    return isWorthwhile && targetBytes[index] >= Budget.MIN_BYTES ? growthBytes : 0;
  }

  private boolean isBelowNeed(int index) {
    return claims.get(index).budgetBytes() < neededBytes[index];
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

  /** Returns each node's capacity less the amounts and the overflow of its logs, or 0. */
  private long[] computeFreeBytes(IntToLongFunction getAmount) {
    long[] room = sumByNode(getAmount);
    Arrays.setAll(room, node -> Math.max(0, capacities[node] - overflowBytes[node] - room[node]));
    return room;
  }

  /** Subtracts up to {@code requestedBytes} from the room on each of a log's nodes, and returns how much. */
  private long allocateBytes(long[] room, int index, long requestedBytes) {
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
