package io.tidemark.server.config;

import io.tidemark.transport.tls.TlsFiles;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * The settings that all listeners of a node share.
 *
 * @param tlsFiles if present, every listener uses TLS, authenticates its clients and checks their rights
 * @param adminUsers the users who have every right without a grant
 * @param acceptCommonNames whether a certificate that names no cluster is identified by its common name
 * @param maxConnections the most connections of clients, over all listeners
 * @param authenticationTimeout how long an accepted connection may stay unauthenticated
 */
public record SecurityConfig(Optional<TlsFiles> tlsFiles, Set<String> adminUsers, boolean acceptCommonNames,
    int maxConnections,
    Duration authenticationTimeout) {}
