/** What each user appends, reads and connects, and the delays that hold it to its quota. */
@NullMarked
package io.tidemark.server.quota;

import org.jspecify.annotations.NullMarked;
