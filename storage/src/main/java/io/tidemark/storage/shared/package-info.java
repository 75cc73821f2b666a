/** The shared segments, in which quiet logs store their entries with one flush for all. */
@NullMarked
package io.tidemark.storage.shared;

import org.jspecify.annotations.NullMarked;
