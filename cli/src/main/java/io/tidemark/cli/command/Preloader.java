package io.tidemark.cli.command;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.internal.PlatformDependent;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.Slf4JLoggerFactory;
import io.tidemark.bench.cluster.LocalCertificates;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.netty.NettyNetwork;
import io.tidemark.transport.tls.TlsContext;
import java.io.File;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import picocli.CommandLine.Option;

/**
 * Initializes the network and TLS classes on other threads while the main thread parses the command line
 * (journal/measurements/80-tls-start-time.md and 82). Only the main thread may call it.
 */
public final class Preloader {
  /** A command has one event loop, and needs neither a second allocator nor Flight Recorder events. */
  private static final Map<String, String> NETTY_PROPERTIES = Map.of("io.netty.allocator.type", "pooled",
      "io.netty.allocator.numDirectArenas", "2", "io.netty.allocator.numHeapArenas", "2", "io.netty.jfr.enabled",
      "false");
  private static final List<Thread> NETTY_THREADS = new ArrayList<>();

  /** Its exception is dropped, because the command reports it when it uses the same classes. */
  private interface Task {
    void run() throws Exception;
  }

  private Preloader() {}

  /** Starts the threads. A wrong guess about the use of TLS costs only time. */
  public static void startLoading(List<String> arguments) {
    int valueIndex = arguments.indexOf("--cluster") + 1;
    Optional<String> clusterDirectory = valueIndex > 0 && valueIndex < arguments.size()
        ? Optional.of(arguments.get(valueIndex))
        : BaseCommand.readVariable("TIDEMARK_CLUSTER");
    boolean expectsTls = arguments.contains("--tls-ca") || BaseCommand.readVariable("TIDEMARK_TLS_CA").isPresent()
        || (clusterDirectory.isPresent()
            && new File(clusterDirectory.get(), LocalCertificates.DIRECTORY_NAME).exists());
    NETTY_PROPERTIES.forEach(System.getProperties()::putIfAbsent);
    startTask(Preloader::loadAnnotations);
    if (expectsTls) {
      startTask(Preloader::loadEllipticCurve);
      startTask(Preloader::loadJdkTlsProvider);
      // The JDK's host name check initializes this class, which parses the system's trust store.
      startTask(() -> Class.forName("sun.security.util.AnchorCertificates"));
    }
    // Netty's class initializers depend on each other, so the shared ones run before the threads diverge.
    Thread nettyBase = startNettyTask(Preloader::loadNettyBase);
    startNettyTask(() -> {
      nettyBase.join();
      loadNetwork();
    });
    if (expectsTls) {
      startNettyTask(() -> {
        nettyBase.join();
        TlsContext.getProviderName();
      });
    }
    startTask(Preloader::loadMessages);
    if (clusterDirectory.isPresent()) {
      startTask(() -> LocalCluster.open(Path.of(clusterDirectory.get())).findAdminFiles());
    }
  }

  /**
   * Waits for the threads that initialize Netty. Call it before using Netty, and before exiting, which could leave an
   * extracted native library in the temporary directory.
   */
  public static void awaitCompletion() throws InterruptedException {
    for (Thread thread : NETTY_THREADS) {
      thread.join();
    }
  }

  private static Thread startTask(Task task) {
    return Thread.ofPlatform().name("preloader").daemon().start(new FutureTask<>(() -> {
      task.run();
      return task;
    }));
  }

  private static Thread startNettyTask(Task task) {
    Thread thread = startTask(task);
    NETTY_THREADS.add(thread);
    return thread;
  }

  /** The first annotation of each type, and the first reflective access to each type of field, generate classes. */
  private static void loadAnnotations() throws IllegalAccessException {
    var root = new RootCommand(new Output(OutputStream.nullOutputStream(), System.err, false));
    for (Class<?> type : List.of(RootCommand.class, BaseCommand.class, LogCommand.class)) {
      for (Field field : type.getDeclaredFields()) {
        if (field.isAnnotationPresent(Option.class) && type.isInstance(root)) {
          field.set(root, field.get(root));
        }
      }
    }
  }

  private static void loadNettyBase() throws ClassNotFoundException {
    // Netty would reject SLF4J's no-op provider, search every jar for Log4j, and initialize java.util.logging.
    InternalLoggerFactory.setDefaultFactory(Slf4JLoggerFactory.INSTANCE);
    for (Class<?> type : List.of(PlatformDependent.class, Unpooled.class, ByteBufUtil.class)) {
      Class.forName(type.getName());
    }
  }

  private static void loadNetwork() {
    NettyNetwork.create("preloader", 1).close();
    if (Epoll.isAvailable()) {
      Channel channel = new EpollSocketChannel();
      channel.pipeline().addLast(new ChannelDuplexHandler());
      channel.unsafe().closeForcibly();
    }
  }

  private static void loadMessages() {
    Codec.of(Message.class);
    Codec.of(Response.LogLocation.class);
    Codec.of(StatusResponse.ReplicaReport.class);
    // The first call of a record's hashCode and equals generates classes.
    new HashSet<>(List.of(Address.parse("localhost:1"), Address.parse("localhost:1"))).clear();
    ClientOptions.builder();
  }

  /** Netty asks the JDK's provider for its default protocols and ciphers. */
  private static void loadJdkTlsProvider() throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[0], null);
    context.getSupportedSSLParameters();
  }

  /** The first use of the curve computes a table of its points. */
  private static void loadEllipticCurve() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    Signature signature = Signature.getInstance("SHA256withECDSA");
    signature.initSign(keys.getPrivate());
    byte[] signatureBytes = signature.sign();
    signature.initVerify(keys.getPublic());
    signature.verify(signatureBytes);
  }
}
