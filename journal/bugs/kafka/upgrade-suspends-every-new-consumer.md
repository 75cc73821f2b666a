# After an upgrade, every new consumer of a log can count as rewound

**Found by** an independent model-run test of the fixes of format 4. A log had 1,024 unregistered names under release 0.3.0. After the upgrade, commits with `assign` got error 44 for names that were never used.

**Cause.** Format 3 left no trace of the names that it forgot, so the raise of the format sets every bit of `ForgottenNames`, for good.

**Open.** The fix that caused it was kept, since the stale commit that it refuses skips records. `consumer resume` ends each suspension. An operator's confirmation for the whole log would end it once.

**Test.** `PreconditionsTest.registrationOfForgottenNameSuspendsKafkaCommits`.
