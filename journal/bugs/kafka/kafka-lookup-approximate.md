# A Kafka lookup by time was approximate, or ended as a timeout

Known limits of [an earlier fix](kafka-wrong-answers.md), recorded by its author.

- **Symptom:** beyond 128 MiB, a lookup could miss a record or return an earlier one. Below the floor, Java's consumer waited for its timeout.
- **Cause:** the scan had a limit and then continued at the append time. kafka-clients' consumer retries every error of ListOffsets but 29.
- **Fix:** the scan has no limit, and ends when its connection closes. Each node keeps the highest timestamp per 16 MiB that it has scanned,
  so later lookups skip those ranges; the history id detects a restore. Java's consumer gets error 29 below the floor.
- **Rejected:** answering with the floor, as Kafka does, skips records unnoticed.
- **Cost:** the first lookup after a restart or a change of leader reads the log up to its answer, and may time out in a large log. The text of
  error 29 is misleading; the node logs the reason.
- **Test:** `FetchTest.findsRecordsByTimeBeyondManyMebibytes` and `failsALookupBelowTheFloorWithTheErrorThatKafkaClientsReports`.
