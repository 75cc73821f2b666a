/** Runs the benchmark and the demo through the packaged command line. */
@NullMarked
package io.tidemark.faulttests.bench;

import org.jspecify.annotations.NullMarked;
