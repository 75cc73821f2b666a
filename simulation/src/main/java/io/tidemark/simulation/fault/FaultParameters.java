package io.tidemark.simulation.fault;

import io.tidemark.simulation.runtime.SeededRandom;
import java.util.List;

/**
 * The faults of one run. A run uses a random subset of the kinds, since some kinds hide the effects of others.
 *
 * @param triggerProbability scales the chance of a fault right after a hazardous step of the protocol
 */
public record FaultParameters(List<FaultKind> kinds, long meanIntervalNanos, double maxDurationMillis,
    double triggerProbability) {
  private static final List<FaultKind> LEADERSHIP_FAULTS = List.of(FaultKind.KILL, FaultKind.POWER_LOSS,
      FaultKind.PAUSE, FaultKind.DISK_STALL, FaultKind.PARTITION, FaultKind.PARTITION, FaultKind.ONE_WAY_PARTITION,
      FaultKind.ERASED_DISK, FaultKind.ROLLED_BACK_DISK);
  private static final List<FaultKind> RELAY_FAULTS = List.of(FaultKind.LIMITED_BANDWIDTH, FaultKind.LIMITED_BANDWIDTH,
      FaultKind.LIMITED_BANDWIDTH, FaultKind.PAUSE, FaultKind.KILL, FaultKind.CUT_LINK, FaultKind.CONNECTION_RESET);
  private static final List<FaultKind> DAMAGE_FAULTS = List.of(FaultKind.ERASED_DISK, FaultKind.ROLLED_BACK_DISK,
      FaultKind.BIT_FLIP, FaultKind.READ_ERROR, FaultKind.DAMAGED_FILE);

  /**
   * Draws parameters. One run in four concentrates on changes of leader, which leave uncommitted suffixes, and one in
   * ten on relays that fail while links are congested.
   */
  public static FaultParameters draw(SeededRandom random) {
    double profile = random.nextDouble();
    if (profile >= 0.9) {
      return new FaultParameters(RELAY_FAULTS, random.drawNanos(200, 600), 3000, 0.2);
    }
    if (profile < 0.25) {
      return new FaultParameters(random.drawElements(LEADERSHIP_FAULTS, random.nextInt(2, 6)),
          random.drawNanos(100, 400), random.drawElement(List.of(500, 1000)), random.drawElement(List.of(0.2, 0.5)));
    }
    List<FaultKind> allKinds = List.of(FaultKind.values());
    return new FaultParameters(random.drawElements(allKinds, (int) random.drawLogUniform(2, allKinds.size())),
        random.drawNanos(30, 800), random.drawElement(List.of(100, 300, 1000, 3000)),
        random.drawElement(List.of(0.0, 0.03, 0.2)));
  }

  /** Returns whether any fault makes a disk lose what it has flushed. */
  public boolean damagesDisks() {
    return DAMAGE_FAULTS.stream().anyMatch(kinds::contains);
  }
}
