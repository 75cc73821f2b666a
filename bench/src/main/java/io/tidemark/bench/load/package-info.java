/** Open-loop producers and verifying readers that run a workload through the public client. */
@NullMarked
package io.tidemark.bench.load;

import org.jspecify.annotations.NullMarked;
