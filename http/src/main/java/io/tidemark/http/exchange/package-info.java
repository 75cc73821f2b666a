/** HTTP/1.1 connections with blocking request and response streams, one virtual thread each. */
@NullMarked
package io.tidemark.http.exchange;

import org.jspecify.annotations.NullMarked;
