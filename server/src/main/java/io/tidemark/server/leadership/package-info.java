/** Connects a replica's leadership policy to requests and to the node's failure detector. */
@NullMarked
package io.tidemark.server.leadership;

import org.jspecify.annotations.NullMarked;
