/** Runs one replica of a log on an event loop: its storage, its requests and its repair. */
@NullMarked
package io.tidemark.server.replica;

import org.jspecify.annotations.NullMarked;
