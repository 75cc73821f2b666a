/** The interface between a running replica and its services. */
@NullMarked
package io.tidemark.server.service;

import org.jspecify.annotations.NullMarked;
