# Commands that free nothing filled the disk of a full log

**Found by** reading.

**How it showed.** The holder of a full log could reopen its consumer without end, and each opening took an entry. So did each deletion of a session that does not exist.

**Cause.** These commands are exempt from the reserve, since a holder must be able to start and free the log.

**Fix.** They are refused once commands exceed the budget by 1%, and at least 1 MiB. That takes thousands of starts without progress. A running holder's checkpoints, an operator's, evictions,
unregistrations and the deletion of an existing session are still accepted.

**Cost.** After that many starts, a repaired holder opens only once an operator has moved its checkpoint or raised the budget. A rate limit instead would have been no bound.

**Open.** An admin's repeated trims, evictions and changes of settings have no limit, since they are the way out. Nor has a holder's checkpoint that fails only when it is applied.

**Test.** `FullLogTest.commandsThatFreeNothingEndOneMebibyteBeyondTheBudget`, `SpaceLimitsTest.repeatedDeletionsOfAnUnknownSessionEndBeyondTheBudget`.
