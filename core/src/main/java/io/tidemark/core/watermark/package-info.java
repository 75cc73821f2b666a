/** The watermarks. Each is its own type, so that the compiler rejects one in place of another. */
@NullMarked
package io.tidemark.core.watermark;

import org.jspecify.annotations.NullMarked;
