/** Tests of authentication, rights and limits, on nodes in this process. */
@NullMarked
package io.tidemark.server.security;

import org.jspecify.annotations.NullMarked;
