/** A day of retention at reduced scale: lagging consumers and a lagging replica on a nearly full disk. */
@NullMarked
package io.tidemark.bench.retention;

import org.jspecify.annotations.NullMarked;
