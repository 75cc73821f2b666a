/** Binary encoding of messages and of every stored structure other than entries and record batches. */
@NullMarked
package io.tidemark.protocol.codec;

import org.jspecify.annotations.NullMarked;
