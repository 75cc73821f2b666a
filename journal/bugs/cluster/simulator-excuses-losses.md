# The simulator excused lost entries of undamaged logs

Found by a model-run review of the invariants. One damaged write-ahead log file excused every log of its node at every later recovery,
and any damage switched `RecoveryKeepsDurable` off for the whole node.

**Fix.** Damage counts per log: for its own files, for a replaced disk, and for a write-ahead log file only if that holds a record of
the log, and then until the log's next recovery.

**Test.** `DamageHistoryTest`.
