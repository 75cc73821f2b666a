# A restore on new hosts, or with the markers, revived revoked rights

**Found by** a model-run review of the [suspension](../../decisions/294-suspended-rights.md).

**Cause.** Only witnesses and markers showed a restore. Without current ones it looked like a power loss.

**Fix.** `CopyCounter` notices a copied data directory by the creation time of an empty directory, or by a new machine id without a
marker. The node deletes its stored rights. A voter of the metadata log that has no other proof votes as a rolled-back disk that lost
nothing, and an election in which no voter has its original disk records a restore.

| Rejected | Why |
| --- | --- |
| A missing marker alone | Containers without a marker volume would lose all rights at every restart of the cluster |
| Inode numbers | Some file systems change them at each mount, and others reuse them at once |
| The same rule for all logs | A cold move to other disks would suspend Kafka readers, and make offsets need tokens for good |

**Cost.** One directory and one file per node. Moving all metadata voters at once, with a reboot, needs `access confirm`.

**Still open.** A backup of 0.3.0 has no such directory. A volume snapshot keeps its creation time, so with an unchanged machine id every
byte that a node can read equals that of a power loss. The same holds if one voter of the copy runs on its original, outdated disk.

**Tests.** `RestoredRightsTest`, `VoteTallyTest.showsRestoreIfNoVoterHasItsOriginalDisk`, `CopyCounterTest`.
