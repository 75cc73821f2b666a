/** Whole runs from a seed, and the command that runs many of them. */
@NullMarked
package io.tidemark.simulation.campaign;

import org.jspecify.annotations.NullMarked;
