# Projections failed at the limit of 16 open uploads

**Found by** an independent model-run test of the clients.

**How it showed.** Of 40 that started together, many ended with `LIMIT_EXCEEDED`.

**Cause.** Nothing retried that refusal.

**Fix.** An upload retries it for its request timeout.

**Test.** `SnapshotTransferTest.uploadWaitsForOneOfTheOpenUploadsToFinish`.
