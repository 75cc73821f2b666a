/** The library that services embed to append to and read from logs. */
@NullMarked
package io.tidemark.client;

import org.jspecify.annotations.NullMarked;
