/** Commands that manage logs, consumers, snapshots and retention. */
@NullMarked
package io.tidemark.cli.admin;

import org.jspecify.annotations.NullMarked;
