# A stored history stopped detecting a restore after 256 leaderships

**Found by** an independent model-run test of the operator's tools. A reader resumed at a discarded position without an error, after 260 transfers of the leadership.

**Cause.** A log remembers the ids of 256 leaderships, and accepted any id for older records.

**Fix.** An id begins with the time of its leadership, and a log remembers its possible restores separately. An id that is older than a restore cannot belong to a
record after it. Refusing every forgotten id was rejected, since it would stop a lagging reader. So was an id that inherits a part of its predecessor's: replicas
that start from different checkpoints would disagree.

A second test showed the same after the restore of a longer backup, which lies beyond the reader's offset. Each restore therefore also keeps the id before it,
and no id between the two is accepted.

**Limit.** After 256 leaderships, the check needs entry times that advance across the restore, which they do not after clocks were ahead.

**Test.** `TermHistoryTest`.
