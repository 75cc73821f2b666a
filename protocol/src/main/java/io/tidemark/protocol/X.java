package io.tidemark.protocol;
import java.nio.*; import java.nio.channels.*; import java.nio.file.*; import java.util.concurrent.atomic.*;
/** Temporary trace of the append path, and switches for trials. */
public final class X {
  static final int N = 6_000_000; static final LongBuffer B; static final AtomicInteger P = new AtomicInteger();
  static final long FROM = Long.getLong("x.from", 0);
  static { LongBuffer b = null; String d = System.getProperty("x.trace");
    if (d != null) try (FileChannel c = FileChannel.open(Path.of(d, "t" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      MappedByteBuffer m = c.map(FileChannel.MapMode.READ_WRITE, 0, 24L * 1_500_000 * 4 / 3);
      for (int i = 0; i < m.capacity(); i += 4096) m.put(i, (byte) 0);
      b = m.order(ByteOrder.nativeOrder()).asLongBuffer();
    } catch (java.io.IOException e) { throw new RuntimeException(e); }
    B = b; }
  public static void t(int type, long a, long b) { if (B == null) return; int p = 4 * P.getAndIncrement(); if (p + 4 > B.capacity()) return;
    B.put(p, type).put(p + 1, System.nanoTime()).put(p + 2, a).put(p + 3, b); }
  public static void s(int type, long session, long sequence, long b) { if (B != null && (sequence * 0x9E3779B97F4A7C15L >>> 61) == 0) t(type, session << 32 | sequence, b); }
  public static final int ROUNDS = Integer.getInteger("x.rounds", 2), INGEST = Integer.getInteger("x.ingest", 2), ITER = Integer.getInteger("x.iter", 2000), STEP = Integer.getInteger("x.step", 8192), K = Integer.getInteger("x.k", 3), STAGGER = Integer.getInteger("x.stagger", 0), OFFLOAD = Integer.getInteger("x.offload", 180);
  public static final boolean FILL = Boolean.getBoolean("x.fill");
  public static final boolean NODELETE = Boolean.getBoolean("x.nodelete"), NOMARKER = Boolean.getBoolean("x.nomarker"), NOTRIM = Boolean.getBoolean("x.notrim"), NOSYNC = Boolean.getBoolean("x.nosync"), NOTICE = Boolean.getBoolean("x.notice");
}
