# After an upgrade, every new consumer of a log can count as rewound

**Found by** an independent model-run test of the fixes of format 4. A log had 1,024 unregistered names under release 0.3.0. After the upgrade, commits with `assign` got error 44 for names that were never used.

**Cause.** The state of format 3 has no trace of the names that it forgot, so the raise of the format set every bit of `ForgottenNames`, for good.

**Fix.** Each unregistration has a decision record. Before the first registration in such a log, the leader reads those (`NameRecall`), and commits their names in a second `RaiseFormat`. Every name matches only until then.

**Cost.** That registration is retried until the pages are read. A name whose page has expired or is unreadable stays forgotten, as in release 0.3.0
(`ForgottenNamesTest.expectedToFailUpgradeSuspendsANameWhoseDecisionPageHasExpired`). Nothing else records it, so only matching every name would catch it, which is the bug above.

**Test.** `ForgottenNamesTest`, `PreconditionsTest.registrationOfForgottenNameSuspendsKafkaCommits`.
