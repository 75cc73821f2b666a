/** Production nodes and clients in one simulation, with the operations that scripts and fault generators use. */
@NullMarked
package io.tidemark.simulation.cluster;

import org.jspecify.annotations.NullMarked;
