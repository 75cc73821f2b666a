/** Measures a cluster of many nodes and logs from several machines. */
@NullMarked
package io.tidemark.bench.scale;

import org.jspecify.annotations.NullMarked;
