package io.tidemark.cli;

import io.tidemark.bench.cluster.LocalCertificates;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Message;
import io.tidemark.transport.netty.NettyNetwork;
import io.tidemark.transport.tls.TlsContext;
import java.io.File;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/**
 * Initializes the network and TLS classes on other threads while the main thread parses the command line (journal/80).
 * Only the main thread may call it.
 */
final class Preloader {
  private static final List<Thread> THREADS = new ArrayList<>();

  private Preloader() {}

  /** Starts the threads. A wrong guess about the use of TLS costs only time. */
  static void startLoading(List<String> arguments) {
    startTask(() -> Codec.of(Message.class));
    // A class data archive that this process writes also serves later commands with TLS.
    boolean expectsTls = Boolean.getBoolean("tidemark.writesClassArchive") || expectsTls(arguments);
    startTask(() -> {
      NettyNetwork.create("preloader", 1).close();
      return expectsTls ? TlsContext.getProviderName() : "";
    });
    if (expectsTls) {
      // The first use of the curve computes a table of its points.
      startTask(() -> {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
      });
      // The JDK's host name check initializes this class, which parses the system's trust store.
      startTask(() -> Class.forName("sun.security.util.AnchorCertificates"));
    }
  }

  /**
   * Waits for the threads. Call it before using Netty, whose class initializers depend on each other, and before
   * exiting, which could leave an extracted native library in the temporary directory.
   */
  static void awaitCompletion() throws InterruptedException {
    for (Thread thread : THREADS) {
      thread.join();
    }
  }

  /** The task's exception is dropped, because the command reports it when it uses the same classes. */
  private static void startTask(Callable<?> task) {
    THREADS.add(Thread.ofPlatform().name("preloader").daemon().start(new FutureTask<>(task)));
  }

  private static boolean expectsTls(List<String> arguments) {
    int valueIndex = arguments.indexOf("--cluster") + 1;
    Optional<String> clusterDirectory = valueIndex > 0 && valueIndex < arguments.size()
        ? Optional.of(arguments.get(valueIndex))
        : BaseCommand.readVariable("TIDEMARK_CLUSTER");
    return arguments.contains("--tls-ca") || BaseCommand.readVariable("TIDEMARK_TLS_CA").isPresent()
        || (clusterDirectory.isPresent()
            && new File(clusterDirectory.get(), LocalCertificates.DIRECTORY_NAME).exists());
  }
}
