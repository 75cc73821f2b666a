/** The frames that carry messages and their payloads on a connection. */
@NullMarked
package io.tidemark.protocol.frame;

import org.jspecify.annotations.NullMarked;
