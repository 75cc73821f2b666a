/** A complete benchmark: the cluster, the load, the faults, the resource use and the result. */
@NullMarked
package io.tidemark.bench.run;

import org.jspecify.annotations.NullMarked;
