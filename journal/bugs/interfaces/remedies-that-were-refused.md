# Messages suggested commands that failed, or hid their cause

**Found by** independent model-run tests of the operator's tools.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| `log update orders:0` was suggested and refused | Settings belong to the whole log, which the commands now name | `partition-remedies.py` |
| Removing `archive-uri` was suggested and refused | A trim must precede it. The command includes that, and is left out if a holder prevents it | `ArchiveFailureMessageTest` |
| "Raise max-bytes" on full disks | It is suggested only if it is the limit | `FullLogTest` |
| A year of nine digits in `from_time` gave status 500 | The conversion to milliseconds overflowed after parsing | `RecordsTest`, `MainTest` |
| A UTF-16 token file gave `Input length = 1` | The error names the file and the encoding | `MainTest` |
| `consumer checkpoint LOG NAME 0` printed 0 on a log that starts higher | It prints the stored offset | `AdministrationTest` |
| A deleted record near a gap in its session got `NUMBER_GAP`, although it was stored | Only the deleted entry has its number, so the answer is `NUMBER_UNVERIFIED` | `MergedRunsTest` |
| Shards showed `awaits resume` | No Kafka client commits for a shard, so none is shown | `ShardCommandsTest` |
