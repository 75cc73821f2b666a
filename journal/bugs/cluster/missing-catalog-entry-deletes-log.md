# A restored or foreign catalog deleted healthy logs

Found by independent model-run tests of backup and restore. Restoring, emptying or formatting the metadata nodes made the
other nodes delete all replicas of a log, and a new log could get an old log's id and records. A node of another cluster
at a reused address had the same effect.

**Cause.** A log's id was an offset of the metadata log, and a catalog that had passed that offset without listing the log
counted as proof of its deletion. A node continued its catalog at the same offset in whatever metadata log answered.

**Fix.**
- The catalog remembers its last 16,384 deletions, and only those delete a replica.
- Log ids get a random part from the controller. The ascending part stays, since a node needs it to tell a new replica from a lost one.
- The catalog's subscription carries a history id. A node whose records are gone reads the metadata log again.
- The leader of a log that the catalog lacks, or locates before a move, reports it, and the controller records `LogAdopted`.
- Two other numbers went backwards with the metadata log. A controller that finds a budget fenced with a higher epoch records that and
  starts over, and a client takes a confirmed location even if its version is lower.

**Cost.** Up to 128 KiB per catalog, ids of 16 digits, and a pass over the led logs every 2 s. Replicas of logs that a full restore
has discarded stay on nodes that were not restored. Ids are random, and logs are adopted, only in format 2.

**Test.** `IdentityTest`: `adoptsLogThatRestoredCatalogLacks`, `givesNoLogTheIdOfOneFromDiscardedHistory`,
`relocatesLogThatMovedAfterTheBackup`, `rereadsCatalogWhoseHistoryWasReplacedByLongerOne`.
