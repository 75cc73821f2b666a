/** The history file and its checker, which share no code with the client, the protocol or the server. */
@NullMarked
package io.tidemark.faulttests.history;

import org.jspecify.annotations.NullMarked;
