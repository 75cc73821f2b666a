/** User records in the Kafka RecordBatch v2 layout. */
@NullMarked
package io.tidemark.protocol.record;

import org.jspecify.annotations.NullMarked;
