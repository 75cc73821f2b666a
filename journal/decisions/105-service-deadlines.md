# Timeouts in one type, and deadlines in place of ticks

**Problem.** Multiples of the heartbeat interval, the election timeout and the stall timeout were computed where they were
used, so nobody could see their relations. A service of a replica could only ask for a tick every 100 ms or for none. Work
that is due in an hour, such as retention by age, would have kept an idle replica ticking.

**Timeouts.** `Timeouts` has one method per purpose, with the same values: the campaign fingerprint of seeds 1 to 200 stayed
`a61882ea7e9ee6f9`, as it did when `ReplicaServices` took the wiring out of `ReplicaIncarnation`. The methods with a parameter
`coalescing` are those that load doubles. That doubling is kept.

**Deadlines.** `ReplicaService.getDeadlineNanos()` has no default, and returns an `OptionalLong`, because any `long` is a valid
reading of the monotonic clock. The replica's one timer is set to the earliest deadline, rounded up to a multiple of 100 ms so
that [replicas share wakeups](84-aligned-timers.md).

| Option | Verdict |
| --- | --- |
| Read the deadlines after every turn | Not built: ten more calls, thousands of times a second |
| Let each service own a timer | Not built: unaligned wakeups. `SlowLeaderService` had one, and now has a deadline |
| Derive every deadline from the service's state | Not built for the planner: any event can change its inputs, and a missed input would stall a full log |
| Read them at most once per 100 ms after an event, following `onActivity()` | Chosen: a turn only sets one flag |

**Result.** 80 status requests that wait for 1 s on sleeping followers cost 445 additional simulator steps, and 2,845 before
(`IdleLogTest`). A first version of that test sent one request at a time, and measured 29 steps per request with deadlines; most
were not the replica's, since concurrent requests cost 6 each.

**What still runs every 100 ms.** A replica that is awake: coalescing counts its entries in those windows, and
`RaftReplica.getDeadlineNanos()` omits some timeouts, such as those of read barriers. An open upload, a missing blob and a
planner that waits for a budget return the current time as their deadline, and so poll.
