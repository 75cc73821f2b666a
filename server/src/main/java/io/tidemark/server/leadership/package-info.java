/** Services that let an idle log sleep, and replace a slow or unreachable leader. */
@NullMarked
package io.tidemark.server.leadership;

import org.jspecify.annotations.NullMarked;
