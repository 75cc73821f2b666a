/** Sessions, which keep a client's batches in order and store each at most once. */
@NullMarked
package io.tidemark.core.session;

import org.jspecify.annotations.NullMarked;
