# After a power loss, a Kafka reader's commits were refused for good

**Found by** the author of [the check for discarded positions](kafka-position-of-discarded-history.md), as its cost. Release 0.1.0 accepted them.

**Symptom.** All nodes lost power. A reader with `assign` reconnected and read new records, and each of its commits got error 44.

**Cause.** A power loss looks like a restore, so the log records its end at that moment. A commit beyond that end, on a connection that had not
read the committed offset, counted as a position among discarded records.

**Fix.** The fetches tell the two apart: after a power loss a reader resumes at or below that end, and a reader of discarded records above it. Each
node keeps the range that each connection has fetched, under a hash of user, IP address and client id. Before it refuses, the coordinator collects
the client's ranges with `ListFetchRanges`. It accepts if they lead from the kept records to the offset, and none starts in between.

**Rejected.** Recording the read in the log: a fetch names no group, so readers would overwrite each other's record. The commit's leader epoch:
librdkafka 2.0.2 and commits of explicit offsets have none. The witnesses: a restore with a reboot leaves none either.

**Cost.** A node request of format 2, and up to 32,768 ranges per node. After a restore, a stale commit passes if another client with the same hash
has read that far, and the stale reader has not fetched, or resumes exactly where the other stands.

**Still open.** The ranges are in memory. If the serving node stops between the fetch and the first commit, the commits are refused as before.

**Test.** `PowerLossTest`, `FetchRangeTest`.
