/** The commands for certificates, grants and tokens. */
@NullMarked
package io.tidemark.cli.security;

import org.jspecify.annotations.NullMarked;
