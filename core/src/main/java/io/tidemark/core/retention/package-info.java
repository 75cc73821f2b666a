/** Consumers, snapshots, budgets and decision records: what may be deleted from a log, and why. */
@NullMarked
package io.tidemark.core.retention;

import org.jspecify.annotations.NullMarked;
