# A Kafka reader skipped records after a restore

**Found by** an independent model-run test of restores. [Leader epochs](kafka-position-of-discarded-history.md) and [topic ids](kafka-topic-ids-miss-restore.md) did not fix it.

**How it showed.** A reader with `assign` stood at offset 100. The log was restored to 0 and got 300 other records. The reader continued at 100 without an error.

**Cause.** Its fetch equals that of a reader that has read the new records.

**Fix.** Both are refused until an operator runs `log resume-kafka`. The log stores a `KafkaReadSuspension` when a term follows a known restore. A connection that has read from the
restored records onward is served. Commits above the offset are refused too, which covers a group that the backup lacks, and a member that joins in the background.

**Cost.** After a restore, a healthy Kafka reader that reconnects above the restored offset fails until that command, and is not sent to a proxy or a replica in its rack. A log that was ever
restored answers one more query for each new Kafka subscription. Other logs pay nothing. A restored backup of format 3 is refused from each replica's memory until its format is raised, for up to ten minutes; resuming needs format 4. A proxy of 0.3.0 lacks the check, so nodes send no Kafka client there.

**Test.** `RestoredLogTest`, `KafkaReadsTest`, `ProxyBrokersTest`, `fault-tests/regressions/kafka-assign-reader-skips-restored-log.py`.
