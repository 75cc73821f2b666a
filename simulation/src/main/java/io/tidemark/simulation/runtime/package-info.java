/** Simulated time, threads and memory: everything runs on the calling thread in an order that the seed fixes. */
@NullMarked
package io.tidemark.simulation.runtime;

import org.jspecify.annotations.NullMarked;
