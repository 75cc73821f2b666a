package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The payload of {@link EntryType#TERM_START} and {@link EntryType#REJOIN}.
 *
 * @param nonces the runs of replicas that the entry makes active
 * @param activations the leader's whole {@link ActivationTable}, with those runs
 * @param mayFollowRestore whether the term was won without a proof that the voters kept their committed entries
 * @param membership a committed membership; present if the newest one may be of an earlier history than the entry
 * @param followsRestore whether the voters' durability markers show a restore
 * @param restoredEndOffset the end of the records that the discarded history is known to share; if it is absent
 *        although {@code followsRestore} is set, the entry's own offset
 * @param suspendsReaders whether the leader's release suspends the rights after a restore, which those before 0.4.0 do
 *        not
 * @param commitsLostRanges whether the leader's release has format 5
 * @param discardedEndOffset present if acknowledged records may be gone, so that a lost range is due: the highest end
 *        that the voters' markers show, or 0
 */
public record ActivationPayload(List<Long> nonces, Map<Integer, Activation> activations, boolean mayFollowRestore,
    Optional<Membership> membership, boolean followsRestore, Optional<Long> restoredEndOffset,
    boolean suspendsReaders, boolean commitsLostRanges, Optional<Long> discardedEndOffset) {
  static final Codec<ActivationPayload> CODEC = Codec.of(ActivationPayload.class);

  /** Records no restore. */
  public ActivationPayload(List<Long> nonces, Map<Integer, Activation> activations, boolean mayFollowRestore,
      Optional<Membership> membership) {
    this(nonces, activations, mayFollowRestore, membership, false, Optional.empty(), true, true, Optional.empty());
  }

  public static ActivationPayload decode(Entry entry) {
    return CODEC.decode(entry.slicePayload());
  }
}
