/** The non-blocking core of the client, which the server embeds and the simulator runs. Not a stable API. */
@NullMarked
package io.tidemark.client.internal;

import org.jspecify.annotations.NullMarked;
