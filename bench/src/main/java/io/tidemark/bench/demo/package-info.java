/** A narrated run of one minute that injects faults into five nodes and checks each guarantee of the log. */
@NullMarked
package io.tidemark.bench.demo;

import org.jspecify.annotations.NullMarked;
