/** Runs a workload through the public client, records its history, and injects faults into a local cluster. */
@NullMarked
package io.tidemark.faulttests.run;

import org.jspecify.annotations.NullMarked;
