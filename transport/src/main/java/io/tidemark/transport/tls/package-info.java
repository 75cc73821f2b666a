/** TLS contexts that are loaded from PEM files and follow changes to them. */
@NullMarked
package io.tidemark.transport.tls;

import org.jspecify.annotations.NullMarked;
