/** Matches requests to routes, checks their origin and arguments, and turns failures into responses. */
@NullMarked
package io.tidemark.http.routing;

import org.jspecify.annotations.NullMarked;
