package io.tidemark.protocol.message;

/** Anything that a frame carries. Tags are unique across all subtypes. */
public sealed interface Message
    permits NodeRequest, LogRequest, AppendGroup, StreamControl, Response, PeerMessage, Handshake, AccessRequest,
    ProxyRequest {}
