package io.tidemark.cli.command;

import io.tidemark.client.PositionToken;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Applies a change to each partition of a log. It takes effect everywhere, fails without any effect, or fails with
 * OUTCOME_UNKNOWN, after which a repetition completes it.
 */
final class PartitionChange {
  /** A partition that gives one of these needs no change. An earlier attempt may have made it. */
  private static final Set<ErrorCode> UNCHANGED_CODES = Set.of(ErrorCode.CONSUMER_EVICTED, ErrorCode.UNKNOWN_CONSUMER);

  private PartitionChange() {}

  static void changePartitions(Output output, String logName, int partitionCount, Optional<PositionToken> token,
      PartitionOption.PartitionAction change) throws IOException, InterruptedException {
    if (partitionCount > 1 && token.filter(found -> !found.equals(PositionToken.ANY)).isPresent()) {
      throw new IllegalArgumentException(
          "a position token is that of one partition of log " + Names.quote(logName) + "; add --partition");
    }
    List<TidemarkException> skippedFailures = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      output.startPartition(index);
      try {
        change.runOn(Partitions.formatName(logName, index));
      } catch (TidemarkException e) {
        if (UNCHANGED_CODES.contains(e.getCode())) {
          skippedFailures.add(e);
        } else if (skippedFailures.size() == index) {
          throw e;
        } else {
          throw TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN, "the change has reached only the partitions below "
              + index + " of log " + Names.quote(logName) + "; repeat it. " + e.getCode() + ": "
              + e.getFailure().message());
        }
      }
    }
    if (skippedFailures.size() == partitionCount) {
      throw skippedFailures.getFirst();
    }
  }
}
