/** Commands that move records between a log and the standard streams. */
@NullMarked
package io.tidemark.cli.stream;

import org.jspecify.annotations.NullMarked;
