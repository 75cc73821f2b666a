package io.tidemark.protocol.stripe;

/**
 * The slots that a receiver should take from one peer instead of a replica.
 *
 * @param backupSlotMask the slots that it should take from this peer while their own peer is replaced
 * @param hopCount the highest number of peers, that one included, through which those slots pass
 */
public record PeerShare(long slotMask, long backupSlotMask, int hopCount) {
  static final PeerShare NONE = new PeerShare(0, 0, 0);

  PeerShare mergeWith(PeerShare other) {
    return new PeerShare(slotMask | other.slotMask, backupSlotMask | other.backupSlotMask,
        Math.max(hopCount, other.hopCount));
  }
}
