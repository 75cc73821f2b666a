/** The markers outside the data directory, which show that it has been rolled back or replaced. */
@NullMarked
package io.tidemark.storage.marker;

import org.jspecify.annotations.NullMarked;
