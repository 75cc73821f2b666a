/** The environment of a node, and the budgets and schedulers that its logs share. */
@NullMarked
package io.tidemark.server.runtime;

import org.jspecify.annotations.NullMarked;
