/** Moves the rows of a database table to a log exactly once, through JDBC. */
@NullMarked
package io.tidemark.client.outbox;

import org.jspecify.annotations.NullMarked;
