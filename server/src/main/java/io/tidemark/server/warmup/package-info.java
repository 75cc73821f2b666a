/** Runs a leader's code on a temporary cluster in memory, so that the JVM links and compiles it before it is needed. */
@NullMarked
package io.tidemark.server.warmup;

import org.jspecify.annotations.NullMarked;
