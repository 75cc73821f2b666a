/** Finds the offset for an append time or a record timestamp. */
@NullMarked
package io.tidemark.server.lookup;

import org.jspecify.annotations.NullMarked;
