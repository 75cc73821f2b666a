package io.tidemark.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.block.ProxyFleet.Host;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The policy in a {@link ProxyFleet}. {@code -Dfleet.seeds=N} runs more seeds at each scale. */
class BlockSchedulerTest {
  static Stream<Arguments> listScalesAndSeeds() {
    long seedCount = Long.getLong("fleet.seeds", 1);
    return Stream.concat(LongStream.rangeClosed(1, 2 * seedCount).mapToObj(seed -> Arguments.of(0.1, seed)),
        LongStream.rangeClosed(1, seedCount).mapToObj(seed -> Arguments.of(1, seed)));
  }

  @ParameterizedTest
  @MethodSource("listScalesAndSeeds")
  void replicasSendOneCopyAndEachHostReceivesOne(double scale, long seed) {
    ProxyFleet fleet = startFleet(15, scale, seed);

    fleet.run(2_000, fleet.proxies);

    assertFleet(fleet, 70, 1.1);
  }

  @ParameterizedTest
  @MethodSource("listScalesAndSeeds")
  void pausedReplicaAndPausedOrKilledPeersDelayOthersOnlyBriefly(double scale, long seed) {
    ProxyFleet fleet = startFleet(15, scale, seed);
    List<Host> others = fleet.proxies.subList(2, 15);

    fleet.replicas.get(0).pause();
    fleet.run(1_000, others);
    fleet.proxies.get(0).pause();
    fleet.run(1_000, others);
    fleet.proxies.get(1).kill();
    fleet.run(1_000, others);

    assertFleet(fleet, 250, 1.2);
  }

  @ParameterizedTest
  @MethodSource("listScalesAndSeeds")
  void lateHostsCatchUpFromPeersWithoutDelayingThem(double scale, long seed) {
    ProxyFleet fleet = startFleet(15, scale, seed);
    List<Host> late = fleet.proxies.subList(0, 5);
    late.forEach(Host::pause);
    fleet.run(3_000, List.of());

    late.forEach(Host::resume);
    fleet.startMeasurement();
    // Their links need 5.6 s.
    fleet.run(7_000, fleet.proxies.subList(5, 15));

    assertFleet(fleet, 250, 1.2);
    assertThat(late).allSatisfy(host -> assertThat(host.getLagMillis()).isLessThan(100));
  }

  @ParameterizedTest
  @MethodSource("listScalesAndSeeds")
  void hostsThatWereAllPausedShareTheirBacklog(double scale, long seed) {
    ProxyFleet fleet = startFleet(15, scale, seed);
    fleet.proxies.forEach(Host::pause);
    fleet.run(2_000, List.of());

    fleet.proxies.forEach(Host::resume);
    // Their links need 3.7 s.
    fleet.run(5_000, List.of());
    fleet.run(500, fleet.proxies);

    assertFleet(fleet, 100, 1.5);
  }

  @ParameterizedTest
  @MethodSource("listScalesAndSeeds")
  void hostsWithSlowLinksDelayOnlyThemselves(double scale, long seed) {
    ProxyFleet fleet = startFleet(15, scale, seed);
    List<Host> others = fleet.proxies.subList(2, 15);
    fleet.proxies.get(0).limitEgress(40e6 * scale);
    fleet.proxies.get(1).limitIngress(80e6 * scale);
    fleet.run(2_000, List.of());
    fleet.startMeasurement();

    fleet.run(3_000, others);

    assertFleet(fleet, 250, 1.4);
  }

  @Test
  void lateHostRepeatsNothingForTheLossesOnItsFullLink() {
    ProxyFleet fleet = startFleet(15, 0.1, 1);
    Host late = fleet.proxies.get(0);
    late.pause();
    fleet.run(10_000, List.of());
    late.startLosingPackets();
    late.resume();
    fleet.run(1_000, List.of());
    fleet.startMeasurement();

    fleet.run(10_000, List.of());

    assertThat(fleet.getMaxReceivedCopies()).isLessThan(1.01);
    assertThat(late.getLagMillis()).isLessThan(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void fewHostsUseTheReplicasWhereTheirOwnLinksAreTooSlow(int proxyCount) {
    ProxyFleet fleet = startFleet(proxyCount, 0.1, proxyCount);

    fleet.run(5_000, fleet.proxies);

    assertFleet(fleet, 200, 1.5);
  }

  @Test
  void manyHostsHaveFewPeersAndStillTakeOneCopy() {
    ProxyFleet fleet = startFleet(120, 0.1, 1);

    fleet.run(2_000, fleet.proxies);

    assertFleet(fleet, 150, 1.2);
    assertThat(fleet.proxies).allSatisfy(host -> assertThat(host.getPeerCount()).isBetween(8, 16));
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("listScalesAndSeeds")
  void everyBacklogShrinksAfterRandomFaults(double scale, long seed) {
    var random = new Random(seed);
    ProxyFleet fleet = startFleet(scale < 1 ? random.nextInt(4, 60) : random.nextInt(4, 20), scale, seed);
    for (int round = 0; round < 8; round++) {
      Host replica = fleet.replicas.get(random.nextInt(fleet.replicas.size()));
      List<Host> victims = fleet.proxies.stream().filter(unused -> random.nextInt(4) == 0).toList();
      boolean kills = random.nextBoolean();
      replica.pause();
      victims.forEach(kills ? Host::kill : Host::pause);
      fleet.run(random.nextInt(50, 1_000), List.of());
      replica.resume();
      victims.forEach(kills ? Host::start : Host::resume);
      fleet.run(random.nextInt(50, 500), List.of());
    }

    long lagMillis = fleet.proxies.stream().mapToLong(Host::getLagMillis).max().orElseThrow();
    fleet.run(2_000 + 3 * lagMillis, List.of());
    fleet.startMeasurement();
    fleet.run(1_000, fleet.proxies);

    assertFleet(fleet, 150, 1.2);
  }

  private static ProxyFleet startFleet(int proxyCount, double scale, long seed) {
    var fleet = new ProxyFleet(proxyCount, scale, seed);
    fleet.run(2_500, List.of());
    fleet.startMeasurement();
    return fleet;
  }

  private static void assertFleet(ProxyFleet fleet, long maxLagMillis, double maxReplicaCopies) {
    assertThat(fleet.getLagMillis(0.99)).as("the p99 of the lag in ms").isLessThan(maxLagMillis);
    assertThat(fleet.getReplicaCopies()).as("the copies from replicas").isLessThan(maxReplicaCopies);
    assertThat(fleet.getMaxReceivedCopies()).as("the copies that a host receives").isLessThan(1.2);
  }
}
