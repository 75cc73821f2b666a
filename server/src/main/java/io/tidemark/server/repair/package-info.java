/** Services that detect and repair missing or damaged files of a replica. */
@NullMarked
package io.tidemark.server.repair;

import org.jspecify.annotations.NullMarked;
