package io.tidemark.bench.verify;

import java.util.zip.CRC32C;

/** The fields of a received record that verification needs, accessed in place. */
public interface RecordView {
  long getOffset();

  /** Returns the length of the value, or -1 if there is none. */
  int getValueLength();

  int getValueInt(int index);

  long getValueLong(int index);

  /** Adds the key, and then the value from {@code valueIndex} on, to {@code checksum}. */
  void updateChecksum(CRC32C checksum, int valueIndex);
}
