# A restart ended the suspensions after a restore of format 3

**Found by** an independent model-run test of the fixes of format 4. A backup of 0.3.0 was restored while one member was down, so the
format stayed 3. After a restart, a revoked user appended and a stale Kafka reader skipped records. `access confirm` and
`log resume-kafka` were refused meanwhile.

**Cause.** Older releases cannot decode the records of a suspension, so it existed only in memory until the raise. It also expired after ten
minutes, to ignore restores from long before an upgrade.

**Fix.**

- The first entry of a term says whether its leader has this release. Only the restore of an older one expires.
- The state checkpoint holds the suspension in every format. No entry depends on it before the raise, which carries the leader's.
- Suspensions and their ends are committed at once, as a last field of a record that older releases apply without effect.

A file on each node was rejected: a node that is emptied or joins later would lack it, and a confirmation could not reach it.

**Idle logs.** A log is raised by its next write, so every rule on commands applies in time. Two rules act at the start of a term
instead: this suspension, and the [tags of epoch ids](unverifiable-tokens.md). The raise now tags a possible restore that no record has followed.

**Mixed releases.** An independent model-run test found two gaps in this fix. A node of 0.3.0 stores state without the suspensions.

| After its upgrade | Fix |
| --- | --- |
| It suspended the confirmed rights alone, and then ignored a revocation for good | No grant or revocation depends on a suspension. A confirmation is followed by a record whose token names the restore, which 0.3.0 keeps |
| As the leader it raised the format without the suspension of Kafka reads | A replica of a restored log asks its peers for it, and a leader does so before the raise (`SuspensionRecovery`) |

**Still open.** A node enforces neither suspension while it runs 0.3.0, and tells `log resume-kafka` that there is none. Later fixes, and what they leave, are
[those of the rights](../upgrades/late-upgrade-misses-suspension.md) and [those of the raise](../upgrades/raise-changes-suspension.md).

**Cost.** One byte per term. A resumption before format 4 has no decision record.

**Tests.** `KafkaReadsTest`, `RestoredRightsTest.suspendsRightsOfCopyFromFormat3`, `LeaderEpochIndexTest`, `AccessPolicyTest`,
`RestoredSuspensionTest`.
