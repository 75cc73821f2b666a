/** Accepts connections, and routes their messages to replicas and services. */
@NullMarked
package io.tidemark.server.request;

import org.jspecify.annotations.NullMarked;
