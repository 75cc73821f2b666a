/** What a node measures about itself, independent of the format in which it is exported. */
@NullMarked
package io.tidemark.server.metrics;

import org.jspecify.annotations.NullMarked;
