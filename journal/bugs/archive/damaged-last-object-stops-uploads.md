# A damaged last object stopped all uploads

**Found by** an independent model-run test, on real processes.

**Cause.** Each upload reads the last root to notice an older copy of the store, and took damage for that.

**Fix.** A root with a wrong checksum shows the right store.

**Failed attempt.** A missing root was accepted too if the newest manifest covered it. An independent model-run test
replaced the store by an older copy just before a manifest was written, which then vouched for the copy, and the disks
deleted records that it lacked. That rule is undone, so a missing last root stops the uploads. A commit now also reads its
last object again after the manifest.

**Cost.** The object is not uploaded again, so a restore to the end fails until the next segment has begun.

**Test.** `ArchiveHistoryTest.damagedLastObjectStopsNoUpload` and
`ArchiveUploadTest.storeThatIsReplacedByAnOlderCopyDuringACommitCountsAsUnavailable`.
