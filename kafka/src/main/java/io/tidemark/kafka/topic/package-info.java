/** Metadata, offsets and settings of topics. */
@NullMarked
package io.tidemark.kafka.topic;

import org.jspecify.annotations.NullMarked;
