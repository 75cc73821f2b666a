# `archive verify` took a retired partition for a missing one

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** After `archive retire` with the instance name of partition 0, `archive verify` failed with `CORRUPT_DATA`.

**Cause.** The check for absent partitions looked only for manifests, which a retirement removes.

**Fix.** It also accepts a retired instance of that cluster and log id. An instance name still retires one partition only,
because `--force` must not give up records that the operator has not named. The guide says so.

**Test.** `ArchiveAuditTest.reportsAbsentPartitionUnlessItIsRetired`.
