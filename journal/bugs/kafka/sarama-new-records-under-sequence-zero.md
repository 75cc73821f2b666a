# Sarama reported records as delivered that were not stored

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** After transfers of the leadership, some acknowledged records were missing.

**Cause.** By its source, Sarama 1.22 can put an internal marker at the start of a batch while it retries. The batch then has sequence 0, and the log took it for the retry of records from before its window.

**Fix.** Sarama gets a success only for records that equal the stored ones; otherwise error 87. The listener also repeats its batches for 1.5 s on every log, so that a transfer causes no retry in the client.

**Cost.** A real retry from before the last five batches gets an error although it is stored.

**Test.** `ChangedRetryTest.confirmsNoBatchOfSaramaByItsSequenceAlone`.
