# One restored node ended the clients of a live log

Found by an independent model-run test of restores, in two forms. A node that was restored from a discarded history said that
the log was deleted. After a restore of the metadata nodes, they denied an intact log that had no leader for over 10 s.

**Cause.** A node answered `UNKNOWN_LOG` from its stored catalog, or from a catalog that merely lacked the log, and one such answer
was final for readers and sessions.

**Fix.** Only a deletion record in a confirmed catalog is proof. Any other denial is marked as unconfirmed, and a reader or
session ends only once most of the log's voters have given one. A reader that is pinned to a node, and a single query, still take
that node's answer.

**Cost.** One barrier per request for an unlisted log, which takes 250 ms without a metadata majority.

**Test.** `AsyncSubscriptionTest.endsOnlyOnceMostReplicasDenyALogWithoutProof`, seen to fail.
