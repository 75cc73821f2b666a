package io.tidemark.simulation.campaign;

import io.tidemark.simulation.invariant.Coverage;
import java.util.Optional;

/**
 * The outcome of one seed.
 *
 * @param failure the violation or exception that ended the run
 * @param fingerprint a hash of every frame of the run and its time
 */
public record RunResult(long seed, Optional<Throwable> failure, long fingerprint, long stepCount, long simulatedNanos,
    long committedRecordCount, Coverage coverage) {}
