/** The unit in which readers and proxies fetch committed records from several sources. */
@NullMarked
package io.tidemark.protocol.block;

import org.jspecify.annotations.NullMarked;
