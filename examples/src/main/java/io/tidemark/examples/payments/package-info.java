/** A payment service: an outbox in PostgreSQL, a refund that is guarded by a condition, and a sharded projection. */
@NullMarked
package io.tidemark.examples.payments;

import org.jspecify.annotations.NullMarked;
