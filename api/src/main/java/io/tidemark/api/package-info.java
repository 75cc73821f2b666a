/** The JSON results and text arguments that the command line and the HTTP API share. */
@NullMarked
package io.tidemark.api;

import org.jspecify.annotations.NullMarked;
