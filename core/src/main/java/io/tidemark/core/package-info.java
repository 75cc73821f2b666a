/** Deterministic state machines without I/O, threads, clocks or unseeded randomness. */
@NullMarked
package io.tidemark.core;

import org.jspecify.annotations.NullMarked;
