/** Stock Kafka clients and tools against packaged servers; see fault-tests/kafka-clients. */
@NullMarked
package io.tidemark.faulttests.kafka;

import org.jspecify.annotations.NullMarked;
