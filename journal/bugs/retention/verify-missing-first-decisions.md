# `retention verify` accepted an export without its first decisions

**Found by** an independent model-run test of retention.

**How it showed.** An eviction was removed from the start of an export, and `--last-hash` still passed.

**Cause.** Any consecutive run was valid, because old decisions expire.

**Fix.** The first record must be decision 1, or follow those that an expiry record in the export names.

**Test.** `MainTest.verifyDetectsMissingFirstDecisions`.
