# A late commit on an unsubscribed log fenced a native consumer

**Found by** a model-run review of the Kafka listener.

**Symptom.** A member changed its subscription, and a native instance opened the consumer of the log that it had left. The member's next commit on
that log succeeded, moved the checkpoint and fenced the instance.

**Cause.** The group had dropped its lease on the log, and the commit opened a new one.

**Fix.** Such a commit takes the path of a reader with `assign`, which compares the epoch that its connection has observed. A member's successful commits
now record that epoch. After a reconnection, [the limit of that path](kafka-reconnected-reader-undoes-rewind.md) applies.

**Test.** `GroupTest.refusesALateCommitOnAnUnsubscribedLogThatANativeInstanceReads`.
