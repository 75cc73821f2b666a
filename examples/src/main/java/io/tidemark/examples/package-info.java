/** Runnable programs that use the client library. */
@NullMarked
package io.tidemark.examples;

import org.jspecify.annotations.NullMarked;
