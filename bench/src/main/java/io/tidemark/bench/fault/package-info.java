/** Faults that are injected into the nodes of a local cluster from outside their processes. */
@NullMarked
package io.tidemark.bench.fault;

import org.jspecify.annotations.NullMarked;
