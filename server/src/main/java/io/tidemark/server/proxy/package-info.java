/** A read proxy: it receives each log once, and serves many readers from memory. */
@NullMarked
package io.tidemark.server.proxy;

import org.jspecify.annotations.NullMarked;
