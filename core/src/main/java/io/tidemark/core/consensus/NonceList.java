package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.codec.Codec;
import java.util.List;

/**
 * The payload of {@link EntryType#TERM_START} and {@link EntryType#REJOIN}: the runs of replicas that the entry makes
 * active.
 */
record NonceList(List<Long> nonces) {
  static final Codec<NonceList> CODEC = Codec.of(NonceList.class);

  static boolean names(Entry entry, long nonce) {
    return CODEC.decode(entry.slicePayload()).nonces().contains(nonce);
  }
}
