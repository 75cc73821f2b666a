// Arithmetic on the offsets of a log, which skips the lost_ranges of its status.

/** Returns the number of records from fromOffset up to toOffset; negative if that is lower. */
export function countRecords({ lost_ranges: ranges }, fromOffset, toOffset) {
  const countLostBelow = (offset) =>
    ranges.reduce((count, range) => count + Math.max(0, Math.min(offset, range.to_offset) - range.from_offset), 0);
  return toOffset - fromOffset - countLostBelow(toOffset) + countLostBelow(fromOffset);
}

/** Returns the offset of the record that is recordCount records before endOffset. */
export function subtractRecords({ lost_ranges: ranges }, endOffset, recordCount) {
  return ranges.reduceRight((offset, range) => (offset < range.to_offset && range.to_offset <= endOffset
    ? offset - (range.to_offset - range.from_offset) : offset), endOffset - recordCount);
}
