# An older copy of the store forked a healthy log

**Found by** an independent model-run test, once, and reproduced in the simulator.

**How it showed.** The nodes rebooted while the URI showed an older copy of the archive. The log moved to a new instance, and
later restores asked for `--instance`.

**Cause.** An older manifest of another generation counted as another history.

**Fix.** If the store also lacks the log's last root, and no cut explains that, the leader waits for the real store.

**Test.** `ArchiveHistoryTest.olderCopyOfTheStoreForksNoLogAfterAReboot`.
