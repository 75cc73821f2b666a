/** Decides whether a leader stays, transfers its leadership or steps down. No safety rule depends on it. */
@NullMarked
package io.tidemark.core.leadership;

import org.jspecify.annotations.NullMarked;
