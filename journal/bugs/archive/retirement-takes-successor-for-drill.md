# `archive retire` calls the only successor a possible drill

**Open. Found by** an independent model-run test of `5cf65c19`, of which it is a regression. It repeated twice.

**Cause.** A manifest of 0.3.0 has no UUID and no hosts, so `Retirement.isContinuedByOwnCluster` fails for a log that the lost cluster had restored itself. That cluster then counts as a second successor.

**Not attempted.** The fix that caused it stays, since the old bug lost records, and this one is a refusal with a remedy. Its advice to retire the drills is misleading here.

No test shows it.
