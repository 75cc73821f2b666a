package io.tidemark.cli.command;

import io.tidemark.client.PositionToken;
import java.util.Optional;

/** Marks a {@link LogCommand} that, without {@code --partition}, runs for each partition of a partitioned log. */
public interface RepeatedPerPartition {
  /** Returns whether the command changes the log, so that a failure after the first partition leaves an effect. */
  default boolean changesLog() {
    return false;
  }

  /** Returns the position token on which the change depends. */
  default Optional<PositionToken> findToken() {
    return Optional.empty();
  }
}
