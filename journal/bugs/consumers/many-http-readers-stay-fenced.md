# More than 32 HTTP readers with `from` stayed fenced

**Found by** an independent model-run test of the clients.

**How it showed.** 40 rewound consumers of one identity took turns on one node, and each got `CONSUMER_FENCED` however often it read again.

**Cause.** `OffsetReads` kept 32 consumers per log and identity, so each was evicted before its next checkpoint.

**Fix.** The limit is 8,192 for the whole node, twice the consumers that a log can have.

**Test.** `OffsetReadsTest.coversEveryConsumerOfALogThatReadsAgain`.
