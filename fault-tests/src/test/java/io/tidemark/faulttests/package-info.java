/** Tests that inject faults into packaged server processes and check the recorded history. */
@NullMarked
package io.tidemark.faulttests;

import org.jspecify.annotations.NullMarked;
