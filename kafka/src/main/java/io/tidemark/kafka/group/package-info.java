/** Consumer groups and their committed offsets. */
@NullMarked
package io.tidemark.kafka.group;

import org.jspecify.annotations.NullMarked;
