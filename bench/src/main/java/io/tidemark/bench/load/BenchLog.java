package io.tidemark.bench.load;

import io.tidemark.bench.verify.LogVerifier;
import io.tidemark.bench.verify.RetentionVerifier;

/** A log of the run, with its verifiers. */
record BenchLog(String name, LogVerifier history, RetentionVerifier retention) {}
