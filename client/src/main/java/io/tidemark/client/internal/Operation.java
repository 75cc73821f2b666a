package io.tidemark.client.internal;

/** Work that a client has to end when it closes. Both methods are called on the client's event loop. */
interface Operation {
  /** Starts the work. Not called after {@link #abort}. */
  void start();

  /** Ends the work because the client is closing. */
  void abort();
}
