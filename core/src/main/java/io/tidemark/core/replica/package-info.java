/** A log's replica as its node sees it: consensus joined with sessions and retention. */
@NullMarked
package io.tidemark.core.replica;

import org.jspecify.annotations.NullMarked;
