package io.tidemark.protocol.model;

/**
 * Names the run of a replica that proved its disk by an entry. Later runs that are active by their durability marker
 * inherit it.
 *
 * @param term with {@code index}, the position of that entry; both are 0 while the run has no proof
 */
public record Activation(long nonce, long term, long index) {
  /** The activation of a replica that has been active since the log's creation. */
  public static final Activation FOUNDING = new Activation(0, 0, 0);

  public boolean isNewerThan(Activation other) {
    return term > other.term || (term == other.term && index > other.index);
  }
}
