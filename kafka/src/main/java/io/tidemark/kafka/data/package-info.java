/** Produce and fetch. */
@NullMarked
package io.tidemark.kafka.data;

import org.jspecify.annotations.NullMarked;
