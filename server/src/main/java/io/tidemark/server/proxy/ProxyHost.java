package io.tidemark.server.proxy;

import io.tidemark.server.runtime.ResourceLimits;
import java.util.function.BooleanSupplier;

/**
 * What a proxy may use of its machine and of the replicas.
 *
 * @param memoryBytes the size of the machine or container
 * @param isMemoryLow whether all processes together leave little of it; asked a few times a second
 * @param directBytesPerSecond what the replicas may send to all proxies of a log before those share it. Below that,
 *        each asks a replica, which saves a hop and the peers' messages
 */
public record ProxyHost(ResourceLimits limits, long memoryBytes, BooleanSupplier isMemoryLow, SpillFile spillFile,
    long directBytesPerSecond) {}
