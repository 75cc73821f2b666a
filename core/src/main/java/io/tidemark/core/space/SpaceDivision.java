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
 * Every log first keeps what it needs of the budget that it has, so that the growth of one log never pushes another
 * toward eviction. What is left goes to logs below their {@code max-bytes}, then to sharing logs below their need, and
 * the surplus to all sharing logs by write rate, except that none loses records for a surplus that another is not about
 * to fill. A smaller budget causes cuts, so no log shrinks for a creation or a
 * {@code max-bytes} that cannot be granted in full.
 */
public final class SpaceDivision {
  /**
   * What each further log on a node takes beyond its budget: a state checkpoint and an index for each of about 64
   * segments, however small those are. {@link #computeUsableBytes} covers the first log's.
   */
  public static final long LOG_OVERHEAD_BYTES = 2 << 20;

  /** A budget that is needed is one of which the pinned bytes take this much, which is below the eviction threshold. */
  private static final double TARGET_UTILIZATION = 0.8;
  /** With a budget of this multiple of its use, a log is just below the default {@code retain-bytes}. */
  private static final double UNCUT_BUDGET_FACTOR = 1.7;
  /** The same for a log that sets {@code retain-bytes}, whose budget causes a cut only at 85%. */
  private static final double RETAIN_BYTES_BUDGET_FACTOR = 1.2;
  /** With this multiple, the use can grow by half before a cut. */
  private static final double GROWING_BUDGET_FACTOR = 2.5;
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
   * @param hasRetainBytes whether the log sets {@code retain-bytes}
   */
  public record Claim(String name, List<Integer> voters, long maxBytes, long budgetBytes, long occupiedBytes,
      long usedBytes, long pinnedBytes, long peakPinnedBytes, long appendBytesPerSecond, Certainty certainty,
      long requestedBytes, boolean hasRetainBytes) {
    /** Describes a log whose figures are complete, and all of whose use is pinned. */
    public Claim(String name, List<Integer> voters, long maxBytes, long budgetBytes, long occupiedBytes,
        long pinnedBytes, long peakPinnedBytes, long appendBytesPerSecond) {
      this(name, voters, maxBytes, budgetBytes, occupiedBytes, pinnedBytes, pinnedBytes, peakPinnedBytes,
          appendBytesPerSecond, Certainty.COMPLETE, 0, false);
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
   * @param lacksUploadCapacity whether the log has {@code max-bytes}, and its nodes have no room for a snapshot beyond
   *        that
   */
  public record Allocation(long targetBytes, long nextBytes, boolean canGrow, boolean lacksUploadCapacity) {}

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
  }

  /** Returns the smallest budget for a new log with the setting {@code maxBytes}, which is 0 if it shares space. */
  public static long computeRequiredBytes(long maxBytes) {
    return Math.max(Budget.MIN_BYTES, maxBytes);
  }

  /** Returns the budget below which no division takes a log. It never exceeds the budget that the log has. */
  public static long computeRequiredBytes(long maxBytes, long budgetBytes, long pinnedBytes) {
    return Math.min(budgetBytes, maxBytes > 0 ? maxBytes : Math.max(Budget.MIN_BYTES, addHeadroom(pinnedBytes)));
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
    Arrays.setAll(targetBytes, index -> Math.min(claims.get(index).budgetBytes(), neededBytes[index]));
    relieveOvercommittedNodes();
    fillDeficitsInOrder(false);
    fillSharedDeficitsEvenly(index -> neededBytes[index]);
    fillDeficitsInOrder(true);
    grantRequests();
    boolean[] lacksUploadCapacity = grantUploadsBeyondMaxBytes();
    long[] surplus = computeFreeBytes(index -> targetBytes[index]);
    long[] potentialBytes = new long[claims.size()];
    Arrays.setAll(potentialBytes, index -> targetBytes[index] + findMinimum(index, node -> surplus[node]));
    if (IntStream.range(0, claims.size()).anyMatch(this::exceedsMaxBytes)) {
      // Space beyond max-bytes was granted on the premise that the sharing logs keep their records.
      fillSharedDeficitsEvenly(this::computeUncutBytes);
    }
    distributeSurplus(computeShares(computeFreeBytes(index -> targetBytes[index]), sharedCounts));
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
          ? new Allocation(Objects.requireNonNull(unmetClaims.get(index)), 0, false, false)
          : new Allocation(target, nextBytes[index], canGrow, lacksUploadCapacity[index]));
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

  /** A replica that moves to a node comes before the room that its logs keep for their peaks and next appends. */
  private void relieveOvercommittedNodes() {
    IntToLongFunction getSlack = index -> {
      Claim claim = claims.get(index);
      return targetBytes[index] - Math.min(targetBytes[index],
          computeRequiredBytes(claim.maxBytes(), claim.budgetBytes(), claim.pinnedBytes()));
    };
    long[] totalSlack = sumByNode(getSlack);
    long[] room = computeFreeBytes(index -> targetBytes[index] - getSlack.applyAsLong(index));
    for (int index = 0; index < claims.size(); index++) {
      long slack = getSlack.applyAsLong(index);
      targetBytes[index] -= slack - Math.min(slack,
          findMinimum(index, node -> scale(room[node], slack, totalSlack[node])));
    }
  }

  /**
   * Gives each fixed or each sharing log what it lacks, as far as there is room; earlier claims come first. A fixed log
   * for which there is too little is added to {@code unmetClaims}.
   */
  private void fillDeficitsInOrder(boolean shared) {
    long[] room = computeFreeBytes(index -> targetBytes[index]);
    for (int index = 0; index < claims.size(); index++) {
      if (claims.get(index).isShared() != shared) {
        continue;
      }
      long availableBytes = targetBytes[index] + findMinimum(index, node -> room[node]);
      if (!shared && availableBytes < neededBytes[index] && !unmetClaims.containsKey(index)) {
        unmetClaims.put(index, availableBytes);
      } else {
        targetBytes[index] += allocateBytes(room, index, neededBytes[index] - targetBytes[index]);
      }
    }
  }

  /** Grants each {@code requestedBytes} in full or not at all, since a part of it would cut other logs in vain. */
  private void grantRequests() {
    long[] room = computeFreeBytes(index -> targetBytes[index]);
    for (int index = 0; index < claims.size(); index++) {
      Claim claim = claims.get(index);
      long goalBytes = Math.min(addHeadroom(claim.requestedBytes()),
          claim.isShared() ? Budget.MAX_BYTES : claim.maxBytes());
      if (goalBytes > targetBytes[index] && claim.requestedBytes() <= Math.min(goalBytes,
          targetBytes[index] + findMinimum(index, node -> room[node]))) {
        targetBytes[index] += allocateBytes(room, index, goalBytes - targetBytes[index]);
        neededBytes[index] = Math.max(neededBytes[index], targetBytes[index]);
      }
    }
  }

  /**
   * Grants the requests of fixed logs above {@code max-bytes}, from space that no other log needs for its records.
   * Returns {@link Allocation#lacksUploadCapacity} for each claim.
   */
  private boolean[] grantUploadsBeyondMaxBytes() {
    long[] room = computeFreeBytes(index -> Math.max(targetBytes[index], claims.get(index).isShared()
        ? computeUncutBytes(index)
        : 0));
    boolean[] lacksUploadCapacity = new boolean[claims.size()];
    for (int index = 0; index < claims.size(); index++) {
      Claim claim = claims.get(index);
      if (claim.isShared()) {
        continue;
      }
      long overflowPartBytes = claim.computeOverflowBytes();
      long availableBytes = overflowPartBytes + findMinimum(index, node -> room[node]);
      lacksUploadCapacity[index] = availableBytes < targetBytes[index] / 4;
      long extraBytes = claim.requestedBytes() - claim.maxBytes();
      if (targetBytes[index] == claim.maxBytes() && extraBytes > 0 && extraBytes <= availableBytes) {
        targetBytes[index] +=
            overflowPartBytes + allocateBytes(room, index, Math.max(0, extraBytes - overflowPartBytes));
        neededBytes[index] = targetBytes[index];
        for (int node : hosts[index]) {
          overflowBytes[node] -= overflowPartBytes;
        }
      }
    }
    return lacksUploadCapacity;
  }

  /** Gives each sharing log what it lacks of a goal, or the same fraction of that if a node has too little. */
  private void fillSharedDeficitsEvenly(IntToLongFunction getGoalBytes) {
    long[] deficits = new long[claims.size()];
    Arrays.setAll(deficits,
        index -> claims.get(index).isShared() ? Math.max(0, getGoalBytes.applyAsLong(index) - targetBytes[index]) : 0);
    long[] room = computeFreeBytes(index -> targetBytes[index]);
    long[] totals = sumByNode(index -> deficits[index]);
    for (int index = 0; index < claims.size(); index++) {
      long deficit = deficits[index];
      targetBytes[index] += Math.min(deficit,
          findMinimum(index, node -> scale(room[node], deficit, totals[node])));
    }
  }

  /**
   * Gives each log the part of its share that it is about to fill. The remainder first lets other logs keep the budgets
   * that their records need, then raises those that are about to be cut, and only then completes the shares.
   */
  private void distributeSurplus(long[] shareBytes) {
    Arrays.setAll(targetBytes,
        index -> Math.clamp(scaleUse(index, GROWING_BUDGET_FACTOR), targetBytes[index], shareBytes[index]));
    fillSharedDeficitsEvenly(this::computeUncutBytes);
    fillSharedDeficitsEvenly(
        index -> Math.min(claims.get(index).budgetBytes(), scaleUse(index, GROWING_BUDGET_FACTOR)));
    fillSharedDeficitsEvenly(index -> scaleUse(index, GROWING_BUDGET_FACTOR));
    fillSharedDeficitsEvenly(index -> shareBytes[index]);
  }

  /** Returns the part of its budget that a sharing log needs in order not to be cut. */
  private long computeUncutBytes(int index) {
    Claim claim = claims.get(index);
    return Math.min(claim.budgetBytes(),
        scaleUse(index, claim.hasRetainBytes() ? RETAIN_BYTES_BUDGET_FACTOR : UNCUT_BUDGET_FACTOR));
  }

  private boolean exceedsMaxBytes(int index) {
    Claim claim = claims.get(index);
    return !claim.isShared() && targetBytes[index] + claim.computeOverflowBytes() > claim.maxBytes();
  }

  private long scaleUse(int index, double factor) {
    return (long) (claims.get(index).usedBytes() * factor);
  }

  /** Returns the targets with the surplus added: a quarter of it divided equally, and the rest by write rate. */
  private long[] computeShares(long[] surplus, long[] sharedCounts) {
    long meanRate = (long) claims.stream().filter(Claim::isShared).mapToLong(Claim::appendBytesPerSecond).average()
        .orElse(0);
    // The constant keeps the traffic of checkpoints and budget commands from deciding between idle logs.
    IntToLongFunction getWeight = index -> claims.get(index).isShared()
        ? (64 << 10) + meanRate + 3 * claims.get(index).appendBytesPerSecond()
        : 0;
    long[] totals = sumByNode(getWeight);
    long[] shareBytes = targetBytes.clone();
    for (int index = 0; index < claims.size(); index++) {
      long weight = getWeight.applyAsLong(index);
      shareBytes[index] += findMinimum(index, node -> {
        long bytes = scale(surplus[node], weight, totals[node]);
        if (expectsCreations) {
          return bytes / 2;
        }
        return sharedCounts[node] >= MIN_LOG_COUNT_FOR_POOL ? bytes - bytes / 5 : bytes;
      });
    }
    return shareBytes;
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
        : growthBytes > claim.budgetBytes() / 4 && !expectsCreations;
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
