package io.tidemark.core.consensus;

/** One replica's claim on the bounded number of campaigns that its event loop runs at a time. */
public interface CampaignPermit {
  /** Returns whether the replica may campaign. If not, it is queued, and the host requests a drain once it may. */
  boolean tryAcquire();

  /** Returns the permit, or leaves the queue. */
  void release();
}
