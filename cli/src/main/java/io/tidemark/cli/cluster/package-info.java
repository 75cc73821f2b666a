/** Commands that run nodes: a local cluster, or one node on its own machine. */
@NullMarked
package io.tidemark.cli.cluster;

import org.jspecify.annotations.NullMarked;
