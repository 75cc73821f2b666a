/** The byte budgets of logs, and the division of disks among them. */
@NullMarked
package io.tidemark.core.space;

import org.jspecify.annotations.NullMarked;
