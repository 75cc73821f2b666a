/** The state of the metadata log: nodes, logs and their placement. */
@NullMarked
package io.tidemark.server.catalog;

import org.jspecify.annotations.NullMarked;
