/** Runs a node on real threads, sockets and files. */
@NullMarked
package io.tidemark.server.process;

import org.jspecify.annotations.NullMarked;
