/** The settings of a node and the file that holds them. */
@NullMarked
package io.tidemark.server.config;

import org.jspecify.annotations.NullMarked;
