/** What a node knows about its cluster: identity, addresses and time. */
@NullMarked
package io.tidemark.server.cluster;

import org.jspecify.annotations.NullMarked;
