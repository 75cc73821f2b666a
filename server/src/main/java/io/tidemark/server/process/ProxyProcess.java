package io.tidemark.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.proxy.ProxyHost;
import io.tidemark.server.proxy.ReadProxy;
import io.tidemark.server.security.NodeTls;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running read proxy with its threads. It keeps nothing durable, so it needs no orderly shutdown. */
public final class ProxyProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProxyProcess.class);
  /** The cache shrinks while less than this share of the host's memory is available. */
  private static final int AVAILABLE_MEMORY_DIVISOR = 10;
  /** What a node sends to readers however congested its link is. */
  private static final long DIRECT_BYTES_PER_SECOND = 8 << 20;

  private final ReadProxy proxy;
  private final Network network;
  private final CacheFile cacheFile;

  private ProxyProcess(ReadProxy proxy, Network network, CacheFile cacheFile) {
    this.cacheFile = cacheFile;
    this.proxy = proxy;
    this.network = network;
  }

  /** Returns once the proxy listens. */
  public static ProxyProcess start(ProxyConfig config) throws IOException {
    Path directory = config.cacheDirectory();
    if (config.cacheBytes() > 0 && !(Files.isDirectory(directory) && Files.isWritable(directory))) {
      LOGGER.warn("cache-directory={} is no writable directory, so late readers get their records from the network",
          directory);
    }
    var cacheFile = new CacheFile(directory);
    var host = new ProxyHost(NodeProcess.readResourceLimits(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        ProxyProcess::isHostMemoryLow, cacheFile, DIRECT_BYTES_PER_SECOND);
    Credentials credentials = NodeTls.loadCredentials(config);
    Network network = NettyNetwork.create("proxy", config.eventLoopCount()).withCredentials(credentials);
    try {
      return new ProxyProcess(
          ReadProxy.start(config, network, host, NodeProcess.createRandom()), network, cacheFile);
    } catch (IOException | RuntimeException e) {
      network.close();
      throw e;
    }
  }

  public ReadProxy getProxy() {
    return proxy;
  }

  /** Returns the network, whose connections carry the proxy's own identity. */
  public Network getNetwork() {
    return network;
  }

  /** Releases the cache and the port. Call it once. */
  @Override
  public void close() {
    proxy.stop().join();
    network.close();
    cacheFile.close();
  }

  /** Only Linux tells how much memory is available, as opposed to free. */
  private static boolean isHostMemoryLow() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/meminfo"))) {
      long[] kibibytes = lines.filter(line -> line.startsWith("MemTotal:") || line.startsWith("MemAvailable:")).limit(2)
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", ""))).toArray();
      return kibibytes.length == 2 && kibibytes[1] < kibibytes[0] / AVAILABLE_MEMORY_DIVISOR;
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }
}
