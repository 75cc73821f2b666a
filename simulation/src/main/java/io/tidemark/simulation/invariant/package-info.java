/** The checks that run after every task of a simulation, one class per invariant, and the history that they share. */
@NullMarked
package io.tidemark.simulation.invariant;

import org.jspecify.annotations.NullMarked;
