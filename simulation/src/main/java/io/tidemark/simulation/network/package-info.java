/** A simulated network that carries encoded frames, with delay, resets, partitions and faults of single messages. */
@NullMarked
package io.tidemark.simulation.network;

import org.jspecify.annotations.NullMarked;
