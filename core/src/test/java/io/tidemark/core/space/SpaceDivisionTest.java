package io.tidemark.core.space;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.space.SpaceDivision.Allocation;
import io.tidemark.core.space.SpaceDivision.Claim;
import io.tidemark.protocol.model.LogSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SpaceDivisionTest {
  private static final long GIB = 1L << 30;
  private static final Map<Integer, Long> CAPACITIES = Map.of(1, 100 * GIB + SpaceDivision.LOG_OVERHEAD_BYTES, 2,
      100 * GIB, 3, 60 * GIB);

  @Test
  void singleLogGetsTheWholeDiskOnWhichSixHoursOfLagSurvive() {
    long usableBytes = SpaceDivision.computeUsableBytes(4_000_000_000_000L);
    Allocation allocation = SpaceDivision.divideSpace(List.of(createClaim(0, 0, 0)), Map.of(1, usableBytes)).getFirst();
    assertThat(allocation).isEqualTo(new Allocation(usableBytes, usableBytes, false));
    assertThat(new Budget(usableBytes, LogSettings.DEFAULTS).getEvictionBytes()).isGreaterThan(3_240_000_000_000L);
  }

  @Test
  void newFixedLogGetsSpaceOnlyAfterSharingLogHasShrunk() {
    Claim created = createClaim(40 * GIB, 0, 0);
    assertThat(SpaceDivision.divideSpace(List.of(createClaim(0, 100 * GIB, GIB), created), CAPACITIES))
        .extracting(Allocation::nextBytes).containsExactly(60 * GIB, 0L);
    assertThat(SpaceDivision.divideSpace(List.of(createClaim(0, 60 * GIB, GIB), created), CAPACITIES))
        .extracting(Allocation::nextBytes).containsExactly(60 * GIB, 40 * GIB);
  }

  @Test
  void growingLogTakesUnneededSpaceButNotPinnedSpace() {
    List<Allocation> allocations = SpaceDivision
        .divideSpace(List.of(createClaim(0, 60 * GIB, 57 * GIB), createClaim(0, 40 * GIB, 24 * GIB)), CAPACITIES);
    assertThat(allocations).extracting(Allocation::targetBytes).containsExactly(70 * GIB, 30 * GIB);
    assertThat(allocations.getLast().canGrow()).isFalse();
  }

  @Test
  void movingLogTakesTheSpaceOfAPastPeak() {
    Claim idle = new Claim("", List.of(1), 0, 100 * GIB, 100 * GIB, GIB, 45 * GIB, 0);

    assertThat(SpaceDivision.divideSpace(List.of(idle, createClaim(0, 100 * GIB, 55 * GIB)), CAPACITIES).stream()
        .mapToLong(Allocation::nextBytes).sum()).isLessThanOrEqualTo(100 * GIB);
  }

  @Test
  void busyLogAmongManyQuietOnesGetsRoomForSecondsOfAppends() {
    List<Claim> claims = IntStream.rangeClosed(1, 60).mapToLong(rank -> (3L << 20) / rank)
        .mapToObj(rate -> new Claim("", List.of(1), 0, 4 << 20, 4 << 20, rate, rate, rate)).toList();
    assertThat(SpaceDivision.divideSpace(claims, Map.of(1, 360L << 20)).getFirst().targetBytes())
        .isGreaterThan(8 * claims.getFirst().appendBytesPerSecond());
  }

  @Test
  void idleLogLosesRecordsOnlyOnceABusyLogFillsItsShare() {
    Claim idle = createUnpinnedClaim(70 * GIB, 30 * GIB, 0);

    assertThat(SpaceDivision.divideSpace(List.of(idle, createUnpinnedClaim(30 * GIB, GIB, 1 << 20)), CAPACITIES))
        .extracting(Allocation::nextBytes).containsExactly(70 * GIB, 30 * GIB);
    assertThat(SpaceDivision.divideSpace(List.of(idle, createUnpinnedClaim(30 * GIB, 18 * GIB, 1 << 20)), CAPACITIES))
        .extracting(Allocation::targetBytes).containsExactly(55 * GIB, 45 * GIB);
    assertThat(SpaceDivision.divideSpace(List.of(createUnpinnedClaim(55 * GIB, 30 * GIB, 0),
        createUnpinnedClaim(45 * GIB, 27 * GIB, 1 << 20)), CAPACITIES).getFirst().nextBytes()).isLessThan(35 * GIB);
  }

  private static Claim createUnpinnedClaim(long budgetBytes, long usedBytes, long appendBytesPerSecond) {
    return new Claim("", List.of(1), 0, budgetBytes, budgetBytes, usedBytes, 0, 0, appendBytesPerSecond,
        SpaceDivision.Certainty.COMPLETE, 0);
  }

  @Property(tries = 3000, seed = "1")
  void stepsNeverOvercommitNodeNorSqueezeLogAndThenStop(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Claim> claims = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      claims.replaceAll(claim -> {
        long pinnedBytes = random.nextLong(claim.budgetBytes() * 95 / 100 + 1);
        return new Claim("", claim.voters(), claim.maxBytes(), claim.budgetBytes(), claim.budgetBytes(), pinnedBytes,
            pinnedBytes, random.nextLong(100 << 20));
      });
      List<Integer> voters = List.of(List.of(1, 2), List.of(2, 3), List.of(1, 2, 3)).get(random.nextInt(3));
      claims.add(new Claim("", voters, random.nextInt(4) == 0 ? random.nextLong(GIB, 30 * GIB) : 0, 0, 0, 0, 0, 0));
      for (int stepCount = 0; applyStep(claims); stepCount++) {
        assertThat(stepCount).as("steps with claims %s", claims).isLessThan(20);
      }
    }
  }

  private static boolean applyStep(List<Claim> claims) {
    List<Claim> before = List.copyOf(claims);
    List<Allocation> allocations = SpaceDivision.divideSpace(before, CAPACITIES);
    Map<Integer, Long> worstCaseBytes = new TreeMap<>();
    for (int index = 0; index < before.size(); index++) {
      Claim claim = before.get(index);
      long nextBytes = allocations.get(index).nextBytes();
      assertThat(nextBytes).isGreaterThanOrEqualTo(Math.min(claim.budgetBytes(), claim.pinnedBytes() * 6 / 5));
      claim.voters().forEach(node -> worstCaseBytes.merge(node, Math.max(nextBytes, claim.budgetBytes()), Long::sum));
      claims.set(index, new Claim("", claim.voters(), claim.maxBytes(), nextBytes, nextBytes, claim.pinnedBytes(),
          claim.peakPinnedBytes(), claim.appendBytesPerSecond()));
    }
    worstCaseBytes.forEach((node, bytes) -> assertThat(bytes).isLessThanOrEqualTo(CAPACITIES.get(node)));
    return !claims.equals(before);
  }

  private static Claim createClaim(long maxBytes, long budgetBytes, long pinnedBytes) {
    return new Claim("", List.of(1), maxBytes, budgetBytes, budgetBytes, pinnedBytes, pinnedBytes, 0);
  }

  @Test
  void noLogShrinksForSpaceThatAnotherPinsBeyondItsLoweredMaxBytes() {
    List<Claim> claims = List.of(new Claim("audit", List.of(1), 10 * GIB, 10 * GIB, 40 * GIB, 40 * GIB, 40 * GIB, 0),
        createClaim(0, 59 * GIB, GIB), createClaim(80 * GIB, 0, 0));

    List<Allocation> allocations = SpaceDivision.divideSpace(claims, CAPACITIES);

    assertThat(allocations).extracting(Allocation::nextBytes).containsExactly(10 * GIB, 59 * GIB, 0L);
    assertThat(allocations.getLast().targetBytes()).isLessThan(80 * GIB);
  }

  @Test
  void logWithAnUnknownPeakGivesUpOnlyWhatACreationNeeds() {
    List<Integer> voters = List.of(1);
    List<SpaceDivision.Claim> claims = List.of(
        new SpaceDivision.Claim("orders", voters, 0, 100 << 20, 100 << 20, 0, 0, 0, 0,
            SpaceDivision.Certainty.PEAK_UNKNOWN, 0),
        new SpaceDivision.Claim("events", voters, 0, 140 << 20, 140 << 20, 0, 0, 500_000),
        new SpaceDivision.Claim("tiny", voters, 1 << 20, 0, 0, 0, 0, 0));

    List<SpaceDivision.Allocation> allocations = SpaceDivision.divideSpace(claims, Map.of(1, 242L << 20));

    assertThat(allocations.getFirst().nextBytes()).isEqualTo(97L << 20);
  }

  @Test
  void uploadBeyondMaxBytesLeavesEverySharingLogItsPinnedRecords() {
    SpaceDivision.Certainty certainty = SpaceDivision.Certainty.COMPLETE;
    List<Claim> claims = List.of(
        new Claim("orders", List.of(1), 64 * GIB, 64 * GIB, 64 * GIB, 61 * GIB, 61 * GIB, 0, 0, certainty, 80 * GIB),
        new Claim("events", List.of(1), 0, 130 * GIB, 130 * GIB, 105 * GIB, 100 * GIB, 0, 0, certainty, 0),
        new Claim("audit", List.of(1), 0, 50 * GIB, 50 * GIB, 20 * GIB, 20 * GIB, 0, 0, certainty, 0));

    List<SpaceDivision.Allocation> allocations = SpaceDivision.divideSpace(claims, Map.of(1, 245 * GIB));

    assertThat(allocations.get(0).targetBytes()).isEqualTo(80 * GIB);
    assertThat(allocations.get(1).targetBytes()).isGreaterThanOrEqualTo(125 * GIB);
    assertThat(allocations.get(2).targetBytes()).isGreaterThanOrEqualTo(25 * GIB);
  }
}
