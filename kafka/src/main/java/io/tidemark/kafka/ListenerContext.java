package io.tidemark.kafka;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.security.ConnectionGate;
import io.tidemark.transport.Connection;

/** What a {@link KafkaConnection} needs from its process, which is a node or a read proxy. */
record ListenerContext(ConnectionGate security, NodeResources resources, ByteBufAllocator allocator,
    DispatcherFactory dispatcherFactory) {
  @FunctionalInterface
  interface DispatcherFactory {
    Dispatcher createDispatcher(Connection socket, Identity identity, ClientSoftware software);
  }
}
