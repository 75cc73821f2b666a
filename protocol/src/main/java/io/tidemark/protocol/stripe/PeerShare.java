package io.tidemark.protocol.stripe;

/**
 * The slots that a receiver should take from one peer instead of a replica.
 *
 * @param hopCount the highest number of peers, that one included, through which those slots pass
 */
public record PeerShare(long slotMask, int hopCount) {
  static final PeerShare NONE = new PeerShare(0, 0);

  PeerShare mergeWith(PeerShare other) {
    return new PeerShare(slotMask | other.slotMask, Math.max(hopCount, other.hopCount));
  }
}
