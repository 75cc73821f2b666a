/** The node, which runs the state machines on storage and the network. */
@NullMarked
package io.tidemark.server;

import org.jspecify.annotations.NullMarked;
