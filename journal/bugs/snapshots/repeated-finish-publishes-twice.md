# A retried upload could be published twice

**Found by** a review of retried commands, and reproduced in the simulator.

**Cause.** A leader answered the last step of an upload with `UNKNOWN_SNAPSHOT` whenever it knew neither the upload nor the snapshot. The client then uploads again, or
reports that nothing was published. But the snapshot may have been published and replaced, or the leader may have been replaced itself.

**Fix.** In format 2 the log remembers its last 64 aborted uploads. Only those and open ones get `UNKNOWN_SNAPSHOT`, and any other gets `OUTCOME_UNKNOWN`. A leader that has
not applied the upload's start answers `NOT_LEADER`.

**Cost.** Up to 64 numbers in each state checkpoint.

**Test.** `RepeatedFinishTest`.
