/**
 * Scripted faults on a simulated cluster, one test per guarantee. {@code docs/internals/failure-catalogue.md} indexes
 * them.
 */
@NullMarked
package io.tidemark.simulation.scenario;

import org.jspecify.annotations.NullMarked;
