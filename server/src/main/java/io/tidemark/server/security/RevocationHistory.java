package io.tidemark.server.security;

import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Revocations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The latest revocations, which a restore from the archive must not undo. No record's effect depends on them. */
final class RevocationHistory {
  static final int MAX_ENTRY_COUNT = 1024;

  /** Its encoding is a disk format. It has every revocation at or after {@code fromOffset}. */
  record Image(long fromOffset, List<Entry> entries) {}

  record Entry(long offset, AccessChange change) {}

  private final SequencedMap<AccessChange, Long> offsets = new LinkedHashMap<>();
  private long fromOffset;

  /** Ignores a {@code change} that is no revocation. */
  void recordChange(long offset, AccessChange change) {
    if (change instanceof AccessChange.RemoveGrant || change instanceof AccessChange.RemoveToken) {
      offsets.putLast(change, offset);
      if (offsets.size() > MAX_ENTRY_COUNT) {
        fromOffset = offsets.pollFirstEntry().getValue() + 1;
      }
    }
  }

  Revocations listRevocations(long nextOffset) {
    List<Revocations.RevokedGrant> grants = new ArrayList<>();
    List<String> tokenIds = new ArrayList<>();
    for (AccessChange change : offsets.keySet()) {
      if (change instanceof AccessChange.RemoveGrant(Grant grant)) {
        grants.add(new Revocations.RevokedGrant(grant, offsets.get(change)));
      } else if (change instanceof AccessChange.RemoveToken(String tokenId)) {
        tokenIds.add(tokenId);
      }
    }
    return new Revocations(fromOffset, nextOffset, grants, tokenIds);
  }

  Image createImage() {
    return new Image(fromOffset,
        offsets.entrySet().stream().map(entry -> new Entry(entry.getValue(), entry.getKey())).toList());
  }

  void restoreImage(Image image) {
    fromOffset = image.fromOffset();
    offsets.clear();
    image.entries().forEach(entry -> offsets.put(entry.change(), entry.offset()));
  }
}
