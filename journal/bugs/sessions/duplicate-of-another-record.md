# A record was a "duplicate" of another record under its number

**Found by** an independent model-run test of the clients.

**How it showed.** A crashed producer's delayed HTTP request stored number 3. The restarted producer's own number 3 got 200 and was never stored. Two users of one session name dropped each other's records alike.

**Cause.** Only numbers were compared. Not reopening a fenced session would not do: a node that never held the session cannot tell the delayed request from a retry.

**Fix.** A session remembers the offsets of its last 16 runs of numbers, and `DuplicateCheck` compares a repeated record with the log. Digests in the replicated state were rejected: every replica would have to decompress and hash every record. The cost is one read per repeated request. Older or deleted records are still checked by number only.

**Test.** `RecordsTest.reportsNoDuplicateForASkippedNumberOrAnotherRecord`.
