# A restore built a state that its log never had, or that the cluster could not run

**Found by** an independent model-run test of the fixes, on real processes.

**How it showed.** A second restore with `--to` had later settings and rewritten decisions, and cut the restored
records. `--set snapshot-policy=none` was accepted for a log with a snapshot. An archive of format 4 halted nodes of
release 0.3.0.

**Cause.** A segment was replayed with the descriptor of the selected instance instead of its writer's. `--set` bypassed
the checks of an update, and nothing compared formats.

**Fix.** The replay takes its writer's descriptor, which a retirement now keeps. `--set` is applied as an update, with
its decision. The command compares the state's format with the cluster's.

**Cost.** `--to` is refused within the first segment of an instance that release 0.3.0 has retired.

**Test.** `ArchiveRestoreTest.secondRestoreReplaysWithTheSettingsOfTheLogThatWroteTheEntries`,
`changedSettingsAreCheckedAndRecordedLikeAnUpdate` and `stateOfANewerFormatThanTheClustersIsRefused`.
