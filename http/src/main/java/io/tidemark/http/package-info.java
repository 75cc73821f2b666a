/** A node's HTTP listener, assembled from the packages below. */
@NullMarked
package io.tidemark.http;

import org.jspecify.annotations.NullMarked;
