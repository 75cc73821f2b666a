/** Event loops and framed connections, shared by the client and the server. */
@NullMarked
package io.tidemark.transport;

import org.jspecify.annotations.NullMarked;
