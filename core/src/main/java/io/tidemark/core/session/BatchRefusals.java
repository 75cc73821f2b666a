package io.tidemark.core.session;

import io.tidemark.protocol.model.ConditionRefusal;
import java.util.List;

/**
 * The conditions of one batch that did not hold. Entries store this, so its encoding is a disk format.
 *
 * @param isComplete whether no record of the batch remains, so that the refusals alone use its sequence
 */
public record BatchRefusals(long sessionId, long sequence, boolean isComplete, List<ConditionRefusal> refusals) {}
