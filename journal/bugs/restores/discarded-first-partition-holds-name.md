# A log whose partition 0 a restore had discarded could not be deleted

**Found by** an independent model-run test of restores.

**How it showed.** After a restore of the metadata nodes, the other partitions were listed again and held the name.
`log delete` gave `UNKNOWN_LOG`, and `log restore` gave `LOG_EXISTS`.

**Cause.** The client addressed a deletion to partition 0, although the nodes accept it for the first listed one.

**Fix.** It skips unlisted partitions, and their error names `log delete`. An unlisted partition counts as lost for the
first offset of the name's next log, which could otherwise reuse its offsets.

**Test.** `PartitionedLogTest.deletesTheRestAfterARestoreHasDiscardedTheFirstPartition`.
