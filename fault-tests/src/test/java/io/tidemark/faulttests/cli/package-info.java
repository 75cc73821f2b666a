/** End-to-end tests that run {@code bin/tidemark} against one shared local cluster. */
@NullMarked
package io.tidemark.faulttests.cli;

import org.jspecify.annotations.NullMarked;
