/** The commands that generate and verify load: {@code bench} and {@code demo}. */
@NullMarked
package io.tidemark.cli.bench;

import org.jspecify.annotations.NullMarked;
