package io.tidemark.core.consensus;

/** When a leader sends entries through other followers; see journal/decisions/110-route-planner.md. */
public enum RelayMode {
  /** Through any follower, while the direct link is congested. */
  AUTO,
  /** Always, but only within the receiver's rack. It adds a hop, and sends each entry to a rack once. */
  ALWAYS,
  /** Never. */
  OFF,
  /** Always, through any follower. It adds a hop, and saves the time that {@link #AUTO} needs to detect congestion. */
  ROTATE
}
