/** Divides a stream among several sources. No I/O, threads or clocks. */
@NullMarked
package io.tidemark.protocol.stripe;

import org.jspecify.annotations.NullMarked;
