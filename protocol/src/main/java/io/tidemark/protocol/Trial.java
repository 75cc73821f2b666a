package io.tidemark.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Experiment only: alternates between the variants in {@code -Dtrial} by wall-clock time, and prints stage latencies. */
public final class Trial {
  private static final long SLOT_MILLIS = Long.getLong("trial.slot", 3000);
  private static final long SETTLE_MILLIS = 800;
  private static final String[] VARIANTS = System.getProperty("trial", "").split("/");
  public static final boolean ENABLED = System.getProperty("trial") != null;
  private static volatile Map<String, Long> values = Map.of();
  private static volatile boolean recording;
  private static Map<String, Samples> samples = new HashMap<>();

  private static final class Samples {
    long[] data = new long[1024];
    int count;
  }

  static {
    if (ENABLED) {
      Thread thread = new Thread(Trial::runSlots);
      thread.setDaemon(true);
      thread.start();
    }
  }

  private Trial() {}

  public static long get(String name, long defaultValue) {
    Long value = values.get(name);
    return value == null ? defaultValue : value;
  }

  public static void record(String name, long value) {
    if (recording) {
      synchronized (Trial.class) {
        Samples list = samples.computeIfAbsent(name, key -> new Samples());
        if (list.count == list.data.length) {
          list.data = Arrays.copyOf(list.data, list.count * 2);
        }
        list.data[list.count++] = value;
      }
    }
  }

  private static void runSlots() {
    try {
      while (true) {
        long slot = (System.currentTimeMillis() + 5) / SLOT_MILLIS;
        String variant = VARIANTS[(int) (slot % VARIANTS.length)];
        Map<String, Long> parsed = new HashMap<>();
        for (String pair : variant.split(",")) {
          String[] parts = pair.split("=");
          parsed.put(parts[0], parts.length > 1 ? Long.parseLong(parts[1]) : 1);
        }
        values = parsed;
        Map<String, Samples> finished;
        synchronized (Trial.class) {
          finished = new TreeMap<>(samples);
          samples = new HashMap<>();
        }
        List<String> fields = new ArrayList<>();
        finished.forEach((name, list) -> {
          Arrays.sort(list.data, 0, list.count);
          fields.add(name + ":" + list.count + ":" + list.data[list.count / 2] + ":" + list.data[(int) (list.count * .99)]
              + ":" + Arrays.stream(list.data, 0, list.count).sum() / list.count);
        });
        System.err.println("TRIAL " + (slot - 1) + " " + VARIANTS[(int) ((slot - 1) % VARIANTS.length)] + " "
            + String.join(" ", fields));
        Thread.sleep(Math.max(0, slot * SLOT_MILLIS + SETTLE_MILLIS - System.currentTimeMillis()));
        recording = true;
        Thread.sleep(Math.max(0, (slot + 1) * SLOT_MILLIS - System.currentTimeMillis()));
        recording = false;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
