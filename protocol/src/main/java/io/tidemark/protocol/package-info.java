/** Wire messages, the record batch format and error codes. */
@NullMarked
package io.tidemark.protocol;

import org.jspecify.annotations.NullMarked;
