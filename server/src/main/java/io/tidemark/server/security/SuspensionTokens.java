package io.tidemark.server.security;

/**
 * The request tokens that mark a suspension of the rights and its confirmation. Older releases skip both changes, but
 * store the tokens of recent records, from which a node recovers the suspension after its upgrade. They are even, and
 * those of clients are odd. Their layout is a disk format.
 */
final class SuspensionTokens {
  private static final long TAG = 0x5355_5300_0000_0000L;
  private static final long RESTORE_MASK = 0xff_ffff_fffcL;
  private static final long RECEIPT_BIT = 2;

  private SuspensionTokens() {}

  static long getSuspensionToken(long restoreId) {
    return TAG | (((restoreId ^ (restoreId >>> 38)) << 2) & RESTORE_MASK);
  }

  static long getReceiptToken(long suspensionToken) {
    return suspensionToken | RECEIPT_BIT;
  }

  /** Returns whether {@code token} is that of a suspension or of a receipt. */
  static boolean isTagged(long token) {
    return (token & ~(RESTORE_MASK | RECEIPT_BIT)) == TAG;
  }

  /** Returns the token of the suspension to which a tagged {@code token} belongs. */
  static long clearReceiptBit(long token) {
    return token & ~RECEIPT_BIT;
  }
}
