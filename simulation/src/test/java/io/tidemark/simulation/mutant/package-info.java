/** Applies the deliberate defects in {@code simulation/mutants} and checks that the tests detect each of them. */
@NullMarked
package io.tidemark.simulation.mutant;

import org.jspecify.annotations.NullMarked;
