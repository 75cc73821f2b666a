/** The division of a consumer's shards among its instances. */
@NullMarked
package io.tidemark.core.shard;

import org.jspecify.annotations.NullMarked;
