# A disk restore of the metadata log revived revoked rights

**Found by** a model-run reading of the manual.

**Cause.** The rights are records of that log, and nothing checked whether it had lost any.

**Fix, cost and tests.** See [entry 294](../../decisions/294-suspended-rights.md).
