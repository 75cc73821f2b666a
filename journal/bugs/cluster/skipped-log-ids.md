# A replica that never existed was marked as lost

Found by a model-run reading of the code. `ReplicaHistory` remembered only 256 skipped log ids. A node that opened a much newer log
first took the replicas of older ones as lost, and enough such voters leave a new log without a leader.

**Fix.** The file stores ranges of skipped ids, of which each opened log adds at most one.

**Test.** `ReplicaHistoryTest.keepsEverySkippedLogNewHoweverManyIdsLieBetween`.
