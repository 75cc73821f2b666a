/** The workload file: its model, its parser and its probability distributions. */
@NullMarked
package io.tidemark.bench.workload;

import org.jspecify.annotations.NullMarked;
