/**
 * The catalog of logs, which every node derives from the records of the metadata log, and the requests that change it.
 */
@NullMarked
package io.tidemark.server.metadata;

import org.jspecify.annotations.NullMarked;
