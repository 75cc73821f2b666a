# Snapshot URIs and HTTP joins were outside the new budgets

Found by an independent model-run test of the state budget. 46,000 external snapshots with long URIs on 160 partitions filled the heap of
small nodes, and so did 40 `join` loops on 512 idle partitions.

**Cause.** Each remembered answer counted as 400 bytes, although it can repeat a URI. `join` reserved nothing, and held the consumers of
all partitions while it resumed an instance.

**Fix.** Answers count by their encoded size, and declarations count too. An exhausted node refuses long commit metadata and snapshots that
no cut needs, and refuses a partitioned registration on partition 0. `join` and partitioned appends reserve memory per partition.

**Cost.** A small node serves about 14 such `join` calls at a time, and answers the others with 503.

**Test.** `StateSizeTest.forgetsLargeAnswersAndRefusesManifestsThatNoCutNeeds`. The reservations of HTTP calls have no test in the suite.
