package io.tidemark.bench.load;

import io.tidemark.bench.verify.RecordLayout;
import io.tidemark.bench.workload.WeightedSampler;
import io.tidemark.bench.workload.Workload;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates the key and value of one record at a time into reused arrays. Not thread-safe. */
final class RecordGenerator {
  private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final List<byte[]> JSON_NAMES = Stream
      .of("event_id", "account", "amount_cents", "currency_code", "counterparty", "settled_at", "invoice")
      .map(name -> (",\"" + name + "\":").getBytes(StandardCharsets.US_ASCII)).toList();
  private static final int JSON_NUMBER_DIGITS = 8;

  private final Workload.PayloadKind payload;
  private final WeightedSampler keys;
  private final WeightedSampler sizes;
  private final RandomGenerator random;
  private final byte[] key = new byte[RecordLayout.KEY_BYTES];
  private final List<byte[]> valuesBySize;

  RecordGenerator(Workload workload, WeightedSampler keys, RandomGenerator random) {
    this.keys = keys;
    this.random = random;
    payload = workload.payload();
    sizes = new WeightedSampler(workload.recordSizes().stream().mapToDouble(Workload.RecordSize::weight).toArray());
    valuesBySize = workload.recordSizes().stream().map(size -> new byte[size.bytes() - key.length]).toList();
  }

  byte[] generateKey() {
    LONG_VIEW.set(key, 0, (long) keys.drawIndex(random));
    return key;
  }

  /** Returns a value with new content after the room for its header. */
  byte[] generateValue() {
    byte[] value = valuesBySize.get(sizes.drawIndex(random));
    switch (payload) {
      case RANDOM -> fillRandom(value);
      case JSON -> fillJson(value);
    }
    return value;
  }

  private void fillRandom(byte[] value) {
    // From the end, so that the bytes that do not fill a word fall into the header.
    for (int index = value.length - Long.BYTES; index >= 0; index -= Long.BYTES) {
      LONG_VIEW.set(value, index, random.nextLong());
    }
  }

  /** Writes members with random numbers until the value is full; the last member is cut short. */
  private void fillJson(byte[] value) {
    int index = RecordLayout.HEADER_BYTES;
    for (int member = 0; index < value.length; member++) {
      byte[] name = JSON_NAMES.get(member % JSON_NAMES.size());
      System.arraycopy(name, 0, value, index, Math.min(name.length, value.length - index));
      index += name.length;
      int number = random.nextInt(Integer.MAX_VALUE);
      for (int end = Math.min(index + JSON_NUMBER_DIGITS, value.length); index < end; index++, number /= 10) {
        value[index] = (byte) ('0' + number % 10);
      }
    }
  }
}
