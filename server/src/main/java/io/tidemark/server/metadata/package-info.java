/** A node's use of the metadata log: founding, following the catalog, reports, and requests that change it. */
@NullMarked
package io.tidemark.server.metadata;

import org.jspecify.annotations.NullMarked;
