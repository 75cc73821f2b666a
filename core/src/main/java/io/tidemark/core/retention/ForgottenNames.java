package io.tidemark.core.retention;

import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.FormatVersion;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the names that have left {@link RetentionData#unregisteredNames}, in format 4. It takes up to 16
 * KiB, and with 10,000 names also matches one in a hundred others.
 */
public final class ForgottenNames {
  private static final int BIT_COUNT = 1 << 17;
  private static final int HASH_COUNT = 3;

  /** The stored form. */
  record Image(List<Long> words, boolean awaitsRecall) {}

  private final BitSet bits = new BitSet();
  /** Whether the names that format 3 has forgotten are still missing, so that any name may be one. */
  private boolean awaitsRecall;

  /** Returns whether a registration should wait for {@link #createRecallCommand}. */
  public static boolean needsRecall(RetentionState state, int clusterFormat) {
    RetentionData data = state.getData();
    return !data.deleted && (data.formatVersion >= FormatVersion.V4 ? data.forgottenNames.awaitsRecall
        : clusterFormat >= FormatVersion.V4
            && data.unregisteredNames.size() >= ConsumerCommands.MAX_UNREGISTERED_NAMES);
  }

  /** Returns the command that adds these names to those of a log that awaits them. */
  public LeaderCommand createRecallCommand() {
    return new LeaderCommand.RaiseFormat(FormatVersion.V4, Optional.empty(), Optional.empty(), 0,
        Optional.of(listWords()), List.of());
  }

  public void addName(String name) {
    computeIndexes(name).forEach(bits::set);
  }

  Optional<Image> createImage() {
    return Optional.of(new Image(listWords(), awaitsRecall)).filter(_ -> awaitsRecall || !bits.isEmpty());
  }

  void restoreImage(Image image) {
    addRecalledNames(image.words());
    awaitsRecall = image.awaitsRecall();
  }

  void startRecall() {
    awaitsRecall = true;
  }

  boolean awaitsRecall() {
    return awaitsRecall;
  }

  void addRecalledNames(List<Long> words) {
    bits.or(BitSet.valueOf(words.stream().mapToLong(Long::longValue).toArray()));
    awaitsRecall = false;
  }

  boolean mayContain(String name) {
    return awaitsRecall || !bits.isEmpty() && computeIndexes(name).allMatch(bits::get);
  }

  private List<Long> listWords() {
    return Arrays.stream(bits.toLongArray()).boxed().toList();
  }

  private static IntStream computeIndexes(String name) {
    ByteBuffer hash = ByteBuffer.wrap(Checksums.createSha256().digest(name.getBytes(StandardCharsets.UTF_8)));
    return IntStream.range(0, HASH_COUNT).map(index -> Math.floorMod(hash.getInt(index * Integer.BYTES), BIT_COUNT));
  }
}
