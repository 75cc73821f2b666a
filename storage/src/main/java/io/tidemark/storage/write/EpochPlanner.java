package io.tidemark.storage.write;

import io.tidemark.core.log.LogTail;
import io.tidemark.storage.shared.SharedEpochs;
import io.tidemark.storage.shared.SharedLogIndex;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Plans the changes of a replica's {@link SharedEpochs}. Used on its event loop. */
public final class EpochPlanner {
  private final SharedLogIndex index;
  private final RandomGenerator idGenerator;
  /** The epochs once the planned operations are done. */
  private SharedEpochs epochs;
  private OptionalInt usableEpoch;
  private boolean openingPlanned;
  /** The end of the entries that were passed to the shared segments, indexed yet or not. */
  private long sharedEndPosition;

  /** {@code epochs} are durable, and end at the log's tail or have no record after it. */
  public EpochPlanner(SharedLogIndex index, SharedEpochs epochs, long seed) {
    this.index = index;
    this.epochs = epochs;
    idGenerator = new SplittableRandom(seed);
    usableEpoch = epochs.findOpenEpoch();
    openingPlanned = usableEpoch.isPresent();
  }

  SharedEpochs getEpochs() {
    return epochs;
  }

  /** Returns the epoch that is durably open, and that no planned operation ends. */
  OptionalInt getUsableEpoch() {
    return usableEpoch;
  }

  void recordSharedEntries(long endPosition) {
    sharedEndPosition = endPosition;
  }

  /**
   * Returns an operation that opens an epoch, unless one is open or planned.
   *
   * @param isIndexComplete whether no shared flush is in progress
   */
  Optional<WriteOperation> planOpening(boolean isIndexComplete) {
    if (openingPlanned) {
      return Optional.empty();
    }
    SharedEpochs previous = isIndexComplete ? epochs.retainUsedEpochs(index) : epochs;
    if (!previous.canOpenEpoch()) {
      return Optional.empty();
    }
    openingPlanned = true;
    SharedEpochs stored = epochs;
    int id = idGenerator.nextInt();
    SharedEpochs next = previous.withOpenEpoch(id);
    epochs = next;
    return Optional.of(new WriteOperation.OpenEpoch(next, isDurable -> {
      if (epochs.equals(next)) {
        epochs = isDurable ? next : stored;
        usableEpoch = isDurable ? OptionalInt.of(id) : OptionalInt.empty();
        openingPlanned = isDurable;
      }
    }));
  }

  /** Returns the operation that must precede a truncation to {@code tail}, if that removes shared entries. */
  Optional<WriteOperation> planTruncation(LogTail tail) {
    long bytePosition = tail.bytePosition();
    if (Math.max(sharedEndPosition, index.findLoggedEndPosition(epochs)) <= bytePosition) {
      return Optional.empty();
    }
    endOpenEpoch(epochs.closeAt(bytePosition), bytePosition);
    return Optional.of(new WriteOperation.CloseEpochs(epochs, tail));
  }

  /** A new generation has no epochs. */
  void recordInstallation() {
    endOpenEpoch(SharedEpochs.NONE, 0);
  }

  private void endOpenEpoch(SharedEpochs remaining, long endPosition) {
    epochs = remaining;
    usableEpoch = OptionalInt.empty();
    openingPlanned = false;
    sharedEndPosition = Math.min(sharedEndPosition, endPosition);
  }
}
