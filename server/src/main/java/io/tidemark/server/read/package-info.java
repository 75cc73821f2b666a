/**
 * Pushes visible records to subscribers. Each subscriber is served by its connection's event loop, from shared buffers.
 */
@NullMarked
package io.tidemark.server.read;

import org.jspecify.annotations.NullMarked;
