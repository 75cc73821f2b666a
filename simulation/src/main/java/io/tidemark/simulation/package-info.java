/** A seeded simulator that runs the production code on a simulated network, clock and file system. */
@NullMarked
package io.tidemark.simulation;

import org.jspecify.annotations.NullMarked;
