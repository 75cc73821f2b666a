package io.tidemark.storage.shared;

/**
 * Where some entries of one log and epoch are in one shared segment, by ascending byte position. They are packed into
 * an array, because an object per entry would lengthen the garbage collector's pauses.
 *
 * @param values for each entry, its distance from {@code firstPosition} in the log, the file position of its record and
 *        the size of its frame. The first {@code count} of those never change
 */
@SuppressWarnings("ArrayRecordComponent")
record Extents(SharedSegment segment, long logId, int epoch, long firstPosition, int[] values, int count) {
  static final int VALUES_PER_ENTRY = 3;

  long getBytePosition(int entryNumber) {
    return firstPosition + values[VALUES_PER_ENTRY * entryNumber];
  }

  int getFilePosition(int entryNumber) {
    return values[VALUES_PER_ENTRY * entryNumber + 1];
  }

  int getFrameBytes(int entryNumber) {
    return values[VALUES_PER_ENTRY * entryNumber + 2];
  }

  int getFileEndPosition(int entryNumber) {
    return getFilePosition(entryNumber) + SharedSegment.RECORD_PREFIX_BYTES + getFrameBytes(entryNumber);
  }

  /** Returns the byte position after the last entry. */
  long getEndPosition() {
    return getBytePosition(count - 1) + getFrameBytes(count - 1);
  }

  /** Returns how many of the entries start before {@code bytePosition}. */
  int countEntriesBefore(long bytePosition) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getBytePosition(middle) < bytePosition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
