/** A cluster of node processes on the loopback interface, kept in one directory. */
@NullMarked
package io.tidemark.bench.cluster;

import org.jspecify.annotations.NullMarked;
