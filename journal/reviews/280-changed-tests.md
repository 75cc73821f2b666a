# 280. Changed tests since release 0.3.0

An independent model-run review read every change to an existing test, checker, invariant, fault script and mutant from 64a2c9ed
through 8b4720ce, and the new tests. It ran none of them. No model or workload file changed, and no seed was replaced.

## Found and corrected

| Finding | Correction |
| --- | --- |
| A replica now restarts after an unexpected exception. The fault runs noticed one only by the node's exit, so they passed with it | They search the nodes' logs (`LoggedExceptions`), and so does `run-upgrade` |
| `kafka-assign-reader-skips-restored-log.py` accepted any error as the refusal | It requires error 44, and its control requires offset 0 |
| The new `PartitionedCommandsIT` and `UnavailablePartitionIT` needed a cold command to act within 3 or 4 s | They repeat that step |
| The manual sent older Kafka clients to read replicas, gave a full disk as the only cause of `failed`, and lacked two limits | Rewritten |

## Changed expectations

These asserted a bug that is fixed:

| Test | Expects now |
| --- | --- |
| `StaleRightsTest` | Without the metadata log's majority, only `admin-users` change a log |
| `ForwardingTest`, `FailoverTest` | One broker during an upgrade; no preferred replica for a client that names no software |
| `SecurityTest` of `kafka` | Another team cannot block a group |
| `RetentionAdviceTest` | No advice to raise `max-bytes` where that is not the limit |
| `LogRouteTest` | Routes are released by age, not at a deletion |
| `MergedRunsTest` | `NUMBER_UNVERIFIED`. The record is still not confirmed, which the former test had expected to fail |

## Other changes

- `kafkajs-stays-on-dead-replica.py` is deleted, since its client gets no preferred replica. `ArchivedQuotasTest` moved into `AccessRestoreTest`.
- The mutant `archive-ignores-marker` escaped its scenario in `ArchiveTest`, and now has one in `ArchiveMountTest`.
- `StoredDataTest` ignores three more fields. Only the fixture of 0.3.0 has them.
- The Kafka tests' nodes have 8 GiB instead of 4, for more logs. The restore script polls for 60 s instead of 30; the refusal takes 15 s.
- Campaign seeds that end in 7 begin with format 3. `run-upgrade` starts from 0.3.0, so the upgrade from 0.2.0 needs `RELEASE_COMMIT`.
- Nine existing classes are tagged `long`, so `mvn verify` omits them. `.ci/run` still runs them.
- `known-issues/run` is stricter: a script that cannot set up its case fails it.

## Open

`ConsumerContractTest.reportsAnEvictionAndKeepsIt` does not wait until both instances run. A projection that starts after the eviction
would register again and fail the test. That was not seen.
