/** Tests of the listener, with the message classes of kafka-clients as the reference for its encoding. */
@NullMarked
package io.tidemark.kafka;

import org.jspecify.annotations.NullMarked;
