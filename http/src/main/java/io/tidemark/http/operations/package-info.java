/** The operations of the JSON API. Each translates a request into calls of the client library. */
@NullMarked
package io.tidemark.http.operations;

import org.jspecify.annotations.NullMarked;
