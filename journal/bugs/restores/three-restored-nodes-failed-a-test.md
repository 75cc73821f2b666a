# `RestoredRightsTest` failed now and then with three nodes

**Found by** a run of the test, which was then reduced to one node ([review](../../reviews/303-changed-tests.md)).

**How it showed.** The former test failed in 4 of 94 repetitions on a loaded machine. The status was printed for three of them.

**Cause.** One voter had flushed nothing between the backup and the restore, so its witness matched and it was active. The other two
were rolled back, which is beyond the fault model of three nodes, and the log waited for `log trust-disks`.

- Twice that log was `orders`. This wait is documented, and the test was wrong.
- Once it was the metadata log. **The revoked user was then accepted:** the active node had never read the revocation, showed no
  rollback, and enforced its restored copy of the rights while the log had no leader.

**Fix.** A node on a [copied directory](new-hosts-revive-rights.md) deletes its stored rights. The test has three nodes again, waits until
every voter has flushed before a restore, and asks each node.

**Test.** `RestoredRightsTest.honorsNoRestoredRightOnNodeThatShowsNoRollback`.
