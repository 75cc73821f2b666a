/** The tidemark command line. */
@NullMarked
package io.tidemark.cli;

import org.jspecify.annotations.NullMarked;
