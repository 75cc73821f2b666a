package io.tidemark.kafka.wire;

/** The body of a response, which the connection writes when the response's turn has come. */
@FunctionalInterface
public interface Reply {
  /** Stands for no response at all. */
  Reply NONE = _ -> {};

  /** Called exactly once, also after the connection has closed, so that the reply can hand over its buffers. */
  void writeTo(ResponseWriter output);
}
