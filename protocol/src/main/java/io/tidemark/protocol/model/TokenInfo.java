package io.tidemark.protocol.model;

/**
 * A token, without its secret.
 *
 * @param expiresMillis the wall-clock time from which the token is refused, or 0 for never
 */
public record TokenInfo(String tokenId, String user, long createdMillis, long expiresMillis) {}
