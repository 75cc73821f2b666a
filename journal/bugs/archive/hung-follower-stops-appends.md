# One follower whose store hung filled the log

**Found by** an independent model-run test, on real processes with MinIO.

**Cause.** The followers got uploads in turn, and commits are in order. So each round waited for the timeout of that
follower, and archived at most 16 segments.

**Fix.** An attempt moves to another node once it has taken a second, and four times as long per byte as a later one that
succeeded elsewhere. Its node then gets no uploads for 30 s. Its result still counts if it arrives first.

**Cost.** A slow attempt is uploaded twice, and a sweep deletes the other copy.

**Test.** `ArchiveStoreFaultsTest.followerWhoseStoreHangsDoesNotDelayTheUploads`.
