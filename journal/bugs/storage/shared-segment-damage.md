# Three kinds of damage to shared segments

**Found by** an independent model-run review, and then reproduced on the simulated disk. Each makes one voter faulty, and
none lost or served a wrong record.

| Damage | How it showed | Fix |
| --- | --- | --- |
| An outdated `shared-epochs` file | Truncated records were valid again. Reads refused them, but preferred them to the repaired frames, so the repair never ended | A repair releases the shared records that differ from its entries. A write-back skips those that precede their segment |
| The header of the open segment | Its salt was lost, so every log lost the entries in that file | The index file holds a copy of the header from the segment's start on |
| Over 256 KiB of one record | The search for the next record ended, which cut the other logs too | The search continues to the end of the file |

**Cost.** One more small file write per shared segment. A start reads the whole of the last segment. The release of
truncated records is not durable, so they are repaired again after each restart until their file is reused.

**Tests.** `TruncatedFramesTest.servesNoTruncatedSharedEntryAndRepairsIt`, and in `SharedSegmentsTest`
`restoresDamagedHeaderOfTheOpenSegment` and `keepsEntriesAfterLargeDamagedRangeOfAnotherLog`.
