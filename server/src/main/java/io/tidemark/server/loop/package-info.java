/** The event loops of a node with their connections, and the services that all loops share. */
@NullMarked
package io.tidemark.server.loop;

import org.jspecify.annotations.NullMarked;
