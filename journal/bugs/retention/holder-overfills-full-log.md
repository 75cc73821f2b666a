# Commands that free nothing can exceed the budget of a full log

**Found by** reading. It is open.

**How it shows.** The holder of a full log can reopen its consumer without end, and each opening takes an entry. So does each refused checkpoint, and each deletion of a session that does not exist.

**Cause.** These commands are exempt from the reserve, since a holder must be able to start and free the log.

**Failed attempt** (`f9dc25c8`, reverted). It refused them once commands exceeded the budget by 1%, and at least 1 MiB. An independent model-run test then locked the real holder out in three ways:

- Sixteen failed starts of a consumer with 1,024 shards reached the limit within a minute, and nothing ended that state.
- A replaced reader's refused checkpoints passed the check, and used up the holder's allowance.
- After a lowered `max-bytes`, records counted as such commands.

**Next.** Refuse before the append what would fail when applied. Let a holder read and checkpoint without an entry for its opening.

**Test.** The expected failures `FullLogTest.expectedToFailCommandsOfAHolderStayWithinTheBudget` and `SpaceLimitsTest.expectedToFailRepeatedDeletionsOfAnUnknownSessionStayWithinTheBudget`.
