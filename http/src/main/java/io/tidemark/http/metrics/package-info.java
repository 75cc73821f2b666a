/** The Prometheus endpoint and the readiness check. Nothing is computed between requests. */
@NullMarked
package io.tidemark.http.metrics;

import org.jspecify.annotations.NullMarked;
