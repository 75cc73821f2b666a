# Appends were refused while an upload waited for its retry

**Found by** the campaign, seeds 38783 and 40129.

**How it showed.** A full log started to refuse appends 1.4 s and 3.1 s after its store had returned.

**Cause.** A refusal starts after 5 s without progress of the archive. Uploads are retried up to 3.2 s apart, so the last
failure could precede the store's return, and the retry had not begun or not ended.

**Fix.** After a recent failure, the refusal also waits for the outcome of a retry: a failure after those 5 s, or 20 s in all.

**Cost.** While the store is unavailable, the first `DISK_FULL` comes up to 3.2 s later, or 15 s if the retry hangs.

**Limit.** A refusal that has started lasts until the next upload. The campaign's check would report that too, if the
store returned just before its last append; no seed has shown it.

**Test.** `ArchiveRecoveryTest.appendIsNotRefusedIfTheStoreReturnsWhileItWaits`. Two more tests there bound the wait.
