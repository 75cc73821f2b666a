/** How the listener reaches logs and nodes on behalf of a client. */
@NullMarked
package io.tidemark.kafka.access;

import org.jspecify.annotations.NullMarked;
