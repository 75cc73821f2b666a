/** The implementation of the transport interfaces on Netty. */
@NullMarked
package io.tidemark.transport.netty;

import org.jspecify.annotations.NullMarked;
