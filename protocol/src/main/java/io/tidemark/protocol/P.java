package io.tidemark.protocol;
import java.util.*; import java.util.concurrent.*; import java.util.concurrent.atomic.*;
public final class P {
  static final long FROM = System.nanoTime() + 1_000_000_000L * Integer.getInteger("x.probe", 100000);
  static final Map<String, AtomicIntegerArray> H = new ConcurrentHashMap<>();
  static { Thread t = (new Thread(() -> { try { Thread.sleep((FROM - System.nanoTime()) / 1000000 + 8100); StringBuilder s = new StringBuilder();
    H.forEach((k, h) -> { s.append(k); for (int i = 0; i < h.length(); i++) if (h.get(i) > 0) s.append(' ').append(i).append(':').append(h.get(i)); s.append('\n'); });
    java.nio.file.Files.writeString(java.nio.file.Path.of("/tmp/probe." + ProcessHandle.current().pid()), s); } catch (Exception e) {} })); t.setDaemon(true); t.start(); }
  public static long r(String k, long t0) { long n = System.nanoTime(); if (n > FROM && n < FROM + 8_000_000_000L) H.computeIfAbsent(k, x -> new AtomicIntegerArray(3000)).incrementAndGet((int) Math.min(2999, Math.max(0, n - t0) / 10000)); return n; }
}
