# Uploads wait for the end of an upgrade after the voters lose their markers

**Found by** the campaign, seed 37587. **Open.**

**Cause.** Hosts that lose power and their markers look like those of a rehearsed copy, so the log must continue in a new
instance. A node of format 3 cannot apply that entry. Continuing the old instance would let a copy
[overwrite its original's archive](histories-share-instance.md).

**The scenario was wrong.** The end of a run's faults also ends its rolling upgrade, and the check then required an append
to a full log that the manual says waits for that upgrade. If the archive reports exactly this reason, `RecoveryCheck` now
upgrades all nodes, and requires an upload within 30 s and then the append. All other runs must still accept it half upgraded.

**Test.** `ArchiveUpgradeTest`.
