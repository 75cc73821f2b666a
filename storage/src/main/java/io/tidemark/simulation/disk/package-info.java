/** An in-memory file system with seeded crashes and disk faults. */
@NullMarked
package io.tidemark.simulation.disk;

import org.jspecify.annotations.NullMarked;
