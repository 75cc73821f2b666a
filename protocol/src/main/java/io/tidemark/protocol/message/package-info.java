/** The messages of the native protocol, between clients and nodes and between nodes. */
@NullMarked
package io.tidemark.protocol.message;

import org.jspecify.annotations.NullMarked;
