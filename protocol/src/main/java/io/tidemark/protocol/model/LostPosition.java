package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * Why a position is refused, and what replaces the state that its reader has built.
 *
 * @param snapshot the newest snapshot that suits the reader; without one, it reads again from {@code floorOffset}
 */
public record LostPosition(LostRange range, long floorOffset, Optional<SnapshotInfo> snapshot) {}
