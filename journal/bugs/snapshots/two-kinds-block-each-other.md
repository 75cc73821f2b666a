# A full log refused the snapshots of both its kinds on free disks

**Found by** an independent model-run test of disk space. One kind had an early snapshot and the other none. Both uploads got `DISK_FULL`, so appends stayed refused.

**Cause.** Only a kind that held the floor could exceed `max-bytes`. For that kind, the records that the other pinned were checked against the budget alone.

**Fix.** Any snapshot that moves a limit on the floor to a later segment may take spare room, which may also cover the records that other kinds pin.
The log reports the room for the later replacements as pinned.

**Cost.** A log that a consumer holds can exceed `max-bytes` by its snapshots in more cases.

**Tests.** `SnapshotSpaceTest.fullLogAcceptsBothKindsInAnyOrderIfOneHasAnEarlierSnapshot` and `roomBeyondMaxBytesStaysReservedForAKindThatWillHoldTheFloor`.
`fullLogRemovesAnOlderSnapshotOnlyForAnUploadThatNeedsItsRoom` expected a removal on free disks; it now expects that on full disks, and none on free ones.
