# Five gaps in the checks of offsets and tokens

**Found by** model-run reviews of the position tokens.

| Gap | Cause | Fix | Test |
| --- | --- | --- | --- |
| A token missed a restore that looked like a power loss, after a wrong clock and 256 leaderships | A forgotten id was judged by its time | In format 4, the ids from a possible restore on share 16 bits. A forgotten id needs those of a history that can hold its offset | `LeaderEpochIndexTest` |
| The first leader after a restore replicated uncommitted records and failed, so the next took them for shared | Votes carried only the present end of each log | The hard state keeps the restored end until a commit, and the lower result of both counts | `VoteTallyTest`, `RestoredOffsetTest` |
| An outdated eviction, unregistration or change of settings took effect before format 3 | That format checks no precondition | The leader refuses a request that has one | `PreconditionsTest` |
| A checkpoint without a token undid a rewind of 0.2.0 after an opening | Format 2 keeps no trace of that rewind | The raise to format 4 takes each opened consumer that is behind its opening for rewound | `PreconditionsTest` |
| `ifEnd(0)` and `ifKeyUnchangedSince(0)` failed in a log that was created again | Only reads and commands took 0 for the first offset | Conditions do too | `RecreatedLogTest` |

**Cost.** During an upgrade from 0.2.0, HTTP cannot evict, unregister or change retention settings; the command line can.
After it, a checkpoint without a token may need `--force`. Two ids of one history and second differ in 14 bits instead of 31.

**Rejected.** Remembering 4,096 leaderships after every power loss takes up to 370 KB per replica, and then refuses valid tokens.

**Left.** A restore that looks like a power loss, and after which records were written before format 4, is still judged by times.
Refusing its forgotten ids would refuse the same valid tokens after a real power loss. Also, one foreign history in 65,536 has the same bits. A leader of
0.2.0 ignores preconditions, and a log that 0.3.0 has raised has lost the chance to mark its consumers.
