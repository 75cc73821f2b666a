package io.tidemark.client;

import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/**
 * Asks Linux for a read lease, which fcntl(2) refuses while any process has the file open or mapped for writing. This
 * module is compiled for Java 17, so it calls {@code java.lang.foreign} by reflection.
 */
final class ReadLease {
  enum Result {
    GRANTED,
    HAS_WRITER,
    /** The caller does not own the file, or the JDK, the platform or the file system has no leases. */
    UNAVAILABLE
  }

  private static final int FOREIGN_API_VERSION = 22;
  private static final Set<String> PLATFORMS = Set.of("Linux/amd64", "Linux/aarch64");
  /** These also return EAGAIN if their server has not delegated the file to this host. */
  private static final Set<String> NETWORK_FILE_SYSTEMS = Set.of("nfs", "nfs4", "cifs", "smb3");
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;
  private static final int EAGAIN = 11;

  private ReadLease() {}

  /** Takes a lease on {@code file} and releases it at once. */
  static Result probeFile(Path file) throws IOException {
    if (Runtime.version().feature() < FOREIGN_API_VERSION
        || !PLATFORMS.contains(System.getProperty("os.name") + "/" + System.getProperty("os.arch"))) {
      return Result.UNAVAILABLE;
    }
    int result;
    try {
      result = requestLease(file);
    } catch (Throwable e) {
      if (e.getCause() instanceof IllegalCallerException) {
        // The JVM denies native access to this module.
        return Result.UNAVAILABLE;
      }
      throw new IOException("cannot request a read lease: " + e, e);
    }
    if (result == -EAGAIN && !NETWORK_FILE_SYSTEMS.contains(Files.getFileStore(file).type())) {
      return Result.HAS_WRITER;
    }
    return result == 0 ? Result.GRANTED : Result.UNAVAILABLE;
  }

  /** Returns 0 or the negated errno. */
  private static int requestLease(Path file) throws Throwable {
    byte[] pathBytes = (file + "\0").getBytes(Charset.forName(System.getProperty("sun.jnu.encoding")));
    Object path = toSegment(ByteBuffer.allocateDirect(pathBytes.length).put(0, pathBytes));
    long pathAddress = (long) loadType("MemorySegment").getMethod("address").invoke(path);
    int descriptor;
    try {
      descriptor = callFunction("open", pathAddress, O_RDONLY_CLOEXEC, 0);
    } finally {
      Reference.reachabilityFence(path);
    }
    if (descriptor < 0) {
      return descriptor;
    }
    try {
      // A writer that opens the file during the lease raises SIGIO, which would end the JVM. SIGURG is ignored.
      int result = callFunction("fcntl", descriptor, F_SETSIG, SIGURG);
      return result < 0 ? result : callFunction("fcntl", descriptor, F_SETLEASE, F_RDLCK);
    } finally {
      callFunction("close", descriptor, 0, 0);
    }
  }

  /** Returns the result or the negated errno. On both platforms, each argument takes one register, variadic or not. */
  private static int callFunction(String name, long first, long second, long third) throws Throwable {
    ByteBuffer errno = ByteBuffer.allocateDirect(Long.BYTES).order(ByteOrder.nativeOrder());
    int result = (int) (long) linkFunction(name).invokeWithArguments(toSegment(errno), first, second, third);
    return result == -1 ? -errno.getInt(0) : result;
  }

  private static MethodHandle linkFunction(String name) throws ReflectiveOperationException {
    Class<?> linkerType = loadType("Linker");
    Object linker = linkerType.getMethod("nativeLinker").invoke(null);
    Object lookup = linkerType.getMethod("defaultLookup").invoke(linker);
    Object address =
        ((Optional<?>) loadType("SymbolLookup").getMethod("find", String.class).invoke(lookup, name)).orElseThrow();
    Object register = loadType("ValueLayout").getField("JAVA_LONG").get(null);
    Object parameters = createArray("MemoryLayout", register, register, register);
    Class<?> signatureType = loadType("FunctionDescriptor");
    Object signature = signatureType.getMethod("of", loadType("MemoryLayout"), parameters.getClass())
        .invoke(null, register, parameters);
    Object options = createArray("Linker$Option", loadType("Linker$Option")
        .getMethod("captureCallState", String[].class).invoke(null, (Object) new String[]{"errno"}));
    return (MethodHandle) linkerType
        .getMethod("downcallHandle", loadType("MemorySegment"), signatureType, options.getClass())
        .invoke(linker, address, signature, options);
  }

  private static Object toSegment(ByteBuffer buffer) throws ReflectiveOperationException {
    return loadType("MemorySegment").getMethod("ofBuffer", Buffer.class).invoke(null, buffer);
  }

  private static Object createArray(String typeName, Object... elements) throws ClassNotFoundException {
    Object array = Array.newInstance(loadType(typeName), elements.length);
    System.arraycopy(elements, 0, array, 0, elements.length);
    return array;
  }

  private static Class<?> loadType(String name) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + name);
  }
}
