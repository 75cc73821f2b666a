/** The Kafka-protocol listener: a log is a topic, and a group is a consumer. */
@NullMarked
package io.tidemark.kafka;

import org.jspecify.annotations.NullMarked;
