/** Checks of the dependency rules between modules and of the determinism of the core. */
@NullMarked
package io.tidemark.architecture;

import org.jspecify.annotations.NullMarked;
