# Scripted scenarios and mutants

## Problem

Random search had missed executions that scripts found ([03](03-restart-rules.md), [06](06-spin-model.md)), and a passing test says nothing until it is known
to fail on a defect. The core was also new and unreviewed. All reviews here were made by a model.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| A follower with a hung disk stops receiving entries when its unflushed window is full, but still gets heartbeats and answers pings. Its readers waited indefinitely, as did readers whose disk read hung | Review | `FanOut` ends subscriptions when the visible point is stuck below commit, or a read exceeds `leader-stall-timeout` |
| `trust-disks` activated replicas that were merely rejoining a leader, so a rolled-back disk could vote for no gain | Review | Such a replica ignores the command |
| A restart between trusting a disk and committing the decision kept the trust, through the witness, and lost the record | Review | No witness is written until the decision is committed |
| The scrub after a start could read a damaged snapshot before replay reached its manifest. The damage was then ignored for an hour | The scrub scenario, when two unrelated mutants changed its schedule | `BlobKeeper` remembers damage whether or not the blob is required yet |

Neither the review nor a script found lost data or a wrong answer. Seven scripts failed at first, all through their own mistakes. Three expected a checkpoint
install, but the leader sent the deleted entries from its cache; the crash loop of the install had passed for the same reason without ever installing, and now
counts installs. Three sent a message over a connection that a restart had ended. One gave a log a budget equal to the whole disk, which the controller never
grants. The suite of 66 tests then passed with each of the seeds 1 to 29.

## How a mutant is applied

| Option | Finding |
| --- | --- |
| Switches in production code | Not tried: a defect must not be reachable in the product |
| Unified diffs | Not tried: they break when a neighbouring line changes |
| Search and replace that ignores whitespace (chosen) | Compiling all mutants against the built classes takes 4 to 6 s, so `mvn verify` can do it |

## When a mutant counts as caught

The first rule was that any test or seed fails. It reported 29 of 29, and two of those were false. `delayed-reply-confirms-later-read` passed the scenario
written for it, whose delayed replies were lost with the connections that it reset; it failed only unrelated tests, by changing their schedule.
`recovering-vote-counted` kept any cluster from forming, so no test reached the forbidden election. Now each mutant names the scenario that must fail, and the
second one is narrowed to elections with at least one active vote. One mutant was removed without being run: a flush that vouches for replaced entries appears
to be masked, because a follower reports nothing until the new term, which is queued after that flush, is durable.

## Results

`simulation/mutants/run --jobs 8` at 797fa24, seeds 1 to 1000: 7 min 26 s on 8 shared cores. The unchanged code passed, and all 31 mutants failed their
scenario. The seeds alone found 18. They missed 13, among them a deposed leader that answers without the barrier and a recovering replica that counts toward
commit, so a long campaign does not replace the scripts. The four mutants with 57 failures violate an invariant while the test's cluster is being set up.
The 67 scenarios take 6 to 11 s on 2 cores of a loaded machine.

| Mutant | Failing test methods, of 57 | First failing seed, invariant |
| --- | --- | --- |
| `commit-counted-from-earlier-term` | 4 | 5, SingleHistory |
| `delayed-reply-confirms-later-read` | 1 | none |
| `deposed-leader-answers-without-barrier` | 1 | none |
| `directory-flush-skipped` | 57 | 1, CommitIsDurable |
| `duplicate-acknowledged-before-commit` | 1 | 32, AcknowledgedIsCommitted |
| `early-blob-damage-forgotten` | 1 | none |
| `failed-flush-retried` | 1 | 40, CommitIsDurable |
| `floor-applied-as-planned` | 1 | 4, FloorIsSafe |
| `floor-past-checkpoint` | 6 | 4, FloorIsSafe |
| `floor-without-snapshot` | 1 | 3, FloorIsSafe |
| `flush-skipped` | 57 | 1, CommitIsDurable |
| `follower-answers-before-catching-up` | 9 | 2, ReadsAreCurrent |
| `four-votes-count-as-unanimous` | 2 | 12, SingleHistory |
| `held-vote-outlives-its-term` | 1 | none |
| `leader-counts-its-unflushed-entries` | 14 | 1, CommitIsDurable |
| `lost-majority-counts-as-unanimous` | 1 | none |
| `new-leader-answers-without-barrier` | 2 | 12, ReadsAreCurrent |
| `pre-vote-ignores-live-leader` | 2 | none |
| `readers-stay-on-blocked-replica` | 1 | none |
| `received-reported-as-durable` | 57 | 1, CommitIsDurable |
| `recovering-counted-toward-commit` | 1 | none |
| `recovering-vote-counted` | 6 | 15, OneLeaderPerTerm |
| `session-state-lost-on-install` | 1 | 6, SessionsAreExactlyOnce |
| `stalled-leader-never-replaced` | 1 | none |
| `unrecorded-trust-survives-restart` | 1 | none |
| `visible-ahead-of-commit` | 57 | 1, SingleHistory |
| `vote-granted-by-later-process` | 1 | none |
| `witness-ignored` | 11 | 40, SingleHistory |
| `witness-ignores-vote` | 1 | none |
| `witness-not-compared-with-disk` | 5 | 167, SingleHistory |
| `witnessed-commit-outlives-its-term` | 1 | none |

## Not covered

- The simulator has no page cache and no shared disk bandwidth, so the catch-up scenario shows only that a blocked read delays nothing else.
- A budget counts entries and snapshots. State checkpoints, indexes and block padding must fit in what the controller leaves free, 1/32 of the disk plus
  4 MiB, and in the log's reserve. A log with a budget of 4 MiB overflowed a disk with 4 MiB free; very small segments or a very large session table could
  do that to a real disk. We did not measure where that begins.
- A node that is trusted, votes and dies before its decision commits leaves only a warning in its own log file.
