/** The processes of one run: their barriers, the values that they exchange, and the offsets of their clocks. */
@NullMarked
package io.tidemark.bench.group;

import org.jspecify.annotations.NullMarked;
