# The old files of a replica that is copied anew exceeded `disk-capacity`

**Found by** reading.

**Cause.** They were deleted early only if the file system was nearly full.

**Fix.** They count toward the node's capacity, and are deleted once the new copy would exceed it. Without a leader they stay.

**Cost.** A node whose `disk-capacity` cannot hold both loses the discarded history earlier, as one with a small disk did.

**Open.** A disk quota of the node's user is still unknown until a write fails. `statvfs` does not show it, and `quotactl` differs by file system and could not be tested. `SpaceLimitsTest` has the expected failure.
A second try got no further: the test kernel mounts neither ext4 nor tmpfs with `usrquota`, and its XFS has no quotas. No untested `quotactl` was added, since a wrong capacity evicts consumers.

**Test.** `DiscardedSpaceTest`.
