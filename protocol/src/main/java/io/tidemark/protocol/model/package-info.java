/** Values that describe clusters, logs, consumers, snapshots and retention decisions. */
@NullMarked
package io.tidemark.protocol.model;

import org.jspecify.annotations.NullMarked;
