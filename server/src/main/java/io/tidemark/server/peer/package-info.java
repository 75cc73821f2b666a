/** Connections to other nodes, and the detection of their failures. */
@NullMarked
package io.tidemark.server.peer;

import org.jspecify.annotations.NullMarked;
