# `archive retire` calls the only successor a possible drill

**Found by** an independent model-run test of `5cf65c19`, of which it is a regression. It repeated twice.

**Cause.** A manifest of 0.3.0 has no UUID and no hosts, so `Retirement.isContinuedByOwnCluster` fails for a log that the lost cluster had restored itself. That cluster then counts as a second successor.

**Fix.** The operator names the successor, and the inference is [deleted](../../decisions/441-named-successor-and-missing-logs.md).

**Test.** `ArchiveDrillTest`.
