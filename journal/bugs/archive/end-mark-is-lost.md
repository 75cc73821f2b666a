# The end mark of a removed archive was lost

**Found by** the fix that introduced the mark, which listed it as open.

**How it showed.** `archive-uri` was removed while the store was unavailable, and the log was deleted or its replicas
restarted. `cluster restore` then brought the log back as of its last upload, and reused later offsets.

**Cause.** Only the memory of the running replicas knew that the mark was due.

**Fix.** From format 4 the log's state keeps the mark until its leader has stored it. A deletion passes it to the metadata
log, whose replicas store it by the same code. Making the deletion wait was rejected: the store may never return.

An independent model-run test found that the marks of about 900 partitions exceeded one command, so the log could not be
deleted. They now travel in commands of their own.

A mark that was stored in an older copy of the store was forgotten, as a model-run reading found. It now names the last
archived index, and counts as stored only beside a manifest that has it (`ArchiveStoreFaultsTest`).

**Cost.** Each replica retries every 5 s for as long as the store is gone. A log keeps 16 marks, and the metadata log
16,384. A site that is lost before its store returns still leaves no mark.

**Test.** `ArchiveHistoryTest.removedArchiveIsMarkedAfterADeletionOrARebootBeforeTheStoreReturns`.
