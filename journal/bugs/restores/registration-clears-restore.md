# A second registration removed the fence of a restore

**Found by** a model that read the code; reproduced on real processes.

**How it showed.** An HTTP reader had read to offset 200, and all nodes were restored to 100. An operator unregistered its consumer and
registered it at the end, and the log grew again. The reader's checkpoint at 200, without an epoch, passed 100 records that it had never read.

**Cause.** A registration dropped `restoredEndOffset`, as a [rewind once did](operator-move-clears-restore.md). That also held after an
eviction, and a projection without a stored history depends on the same field.

**Fix.** A registration keeps it. The log notes it for the last 1,024 unregistered names too.

**Refuted.** A checkpoint with the epoch of a discarded history is refused at the restored end as well. Only one that repeats the present
checkpoint succeeds, and changes nothing.

**Test.** `OwnershipTest.registeringANameAgainKeepsTheFenceOfARestore`.
