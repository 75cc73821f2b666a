/** What the replicas of one event loop share: connections to other nodes. */
@NullMarked
package io.tidemark.server.loop;

import org.jspecify.annotations.NullMarked;
