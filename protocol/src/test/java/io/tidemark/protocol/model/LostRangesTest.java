package io.tidemark.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class LostRangesTest {
  /** Each length stands for the records before a range and for that range, so ranges can be adjacent. */
  @Property
  void arithmeticAgreesWithAListOfTheRecords(@ForAll @Size(max = 4) List<@IntRange(max = 11) Integer> lengths,
      @ForAll @IntRange(max = 30) int offset, @ForAll @IntRange(max = 10) int count) {
    LostRanges lost = LostRanges.NONE;
    long endOffset = 0;
    for (int length : lengths) {
      long fromOffset = endOffset + length % 3;
      endOffset = fromOffset + 1 + length / 3;
      lost = lost.withRange(new LostRange(fromOffset, endOffset, fromOffset, 0));
    }
    List<LostRange> ranges = lost.ranges();
    List<Long> records = LongStream.range(0, 100)
        .filter(found -> ranges.stream().noneMatch(range -> range.fromOffset() <= found && found < range.toOffset()))
        .boxed().collect(Collectors.toList());
    int index = (int) records.stream().filter(found -> found < offset).count();

    assertThat(lost.addRecords(offset, count)).isEqualTo(records.get(index + count));
    assertThat(lost.countRecords(offset, records.get(index + count))).isEqualTo(count);
    assertThat(lost.findPreviousEndOffset(offset)).isEqualTo(index == 0 ? 0 : records.get(index - 1) + 1);
    long denseOffset = lost.findDenseStartOffset(offset);
    assertThat(lost.countRecords(denseOffset, offset)).isEqualTo(offset - denseOffset);
    assertThat(records).doesNotContain(denseOffset - 1);
  }
}
