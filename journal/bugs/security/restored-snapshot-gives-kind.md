# A restore could give a snapshot kind to a former admin

**Found by** an independent model-run reading of the code. A unit test reproduced it.

**Cause.** The [mark of an admin's publication](former-admin-keeps-snapshot-kind.md) was dropped with its snapshot. A restore that lacks the newer snapshot
returns to the last archived one, which then counted as its publisher's own.

**Fix.** The state keeps the marks of the archived snapshots too, at eight bytes each.

**Test.** `UnrestrictedSnapshotsTest`.
