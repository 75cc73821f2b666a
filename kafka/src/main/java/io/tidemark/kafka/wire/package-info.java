/** The fixed-layout encoding of the Kafka protocol versions that the listener serves. */
@NullMarked
package io.tidemark.kafka.wire;

import org.jspecify.annotations.NullMarked;
