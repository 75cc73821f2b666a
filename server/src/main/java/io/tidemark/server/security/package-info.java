/** Identities, rights and connection limits, shared by all listeners of a node. */
@NullMarked
package io.tidemark.server.security;

import org.jspecify.annotations.NullMarked;
