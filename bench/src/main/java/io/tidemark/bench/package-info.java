/** The local cluster launcher and the load generator. */
@NullMarked
package io.tidemark.bench;

import org.jspecify.annotations.NullMarked;
