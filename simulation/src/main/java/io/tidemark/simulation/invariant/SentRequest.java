package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.LogRequest;

/** A request, with the committed end offset and floor of its log at the moment that it was sent. */
record SentRequest(LogRequest message, ByteBuf payload, long commitOffset, long floorOffset) {}
