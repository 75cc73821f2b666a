# Membership changes with emptied and old disks

## Problem

Repair and rebalancing need to change a log's voters. Joint consensus assumes that a server remembers what it stored.
Ours may not: the restart rules allow two emptied or restored disks, and a removed replica deletes its data on purpose.
Writing out the safety argument of each restart rule for two voter sets gave three holes before any code ran. The Spin
model then produced a counterexample for each when its fix is switched off.

## The holes

| Hole | Execution | Fix | Model case |
| --- | --- | --- | --- |
| A node that is added again is blank without any fault | Two voters miss a change, one is restored, and the two removed nodes come back as `lost`. All five vote, two of them `lost`: a valid unanimous election in the old membership, with one fault | The replica starts with a committed membership from the catalog, and treats its position as a lower bound of its own log when it votes | `members-added-again-as-blank` |
| Unanimity does not end every campaign | A new voter holds the joint entry and campaigns in term 3. A voter votes for it and is restored. The old voters, which lack the joint entry, elect one of theirs unanimously in term 2, which activates the restored voter. The new voter then collects its remaining votes. With fixed voters this cannot happen, since the rival's own vote is part of the unanimity | A vote changes the voter's token. A node outside the electorate of that vote needs the new token, which only a later pre-vote reply carries | `members-vote-token-ignored` |
| Unanimity of one set is not enough | As above, with the rival in the other set | A joint election is won by active majorities of both sets or by all voters of both; the two ways do not mix | `members-unanimity-of-old-voters` |

Options for the second hole:

| Option | Why not |
| --- | --- |
| A new voter campaigns only once it knows that the joint entry is committed | It can have the longest log, refuse everybody and be needed for the quorum: a deadlock with two nodes down |
| Learners take part in unanimity | A learner that never started would block a cold start. It also misses the mirror case, a removed voter that lacks the final entry |
| Activate only when all voters have flushed the leader's first entry | After a cold start with an emptied disk, the log would wait for a full copy |
| Require the token for every vote | Voters that answer the pre-vote late could not vote, and they are what hides a stalled disk during an election |
| Require it only from nodes outside the electorate (chosen) | Nothing changes while the membership is fixed |

One limit remains, and is documented: the bound of two faulty voters holds for every voter set that a log has had, since
a restored disk brings back a removed replica. `members-old-voters-unlimited` loses a committed entry without it.

## Snapshots

Being `active` shows that a learner had the stored snapshots at one time. A snapshot published afterwards needs only the
old majority, and a move could remove all of its holders. Followers therefore report, during a change, whether they hold
the snapshots as of the latest membership entry. The final entry waits for a majority of the new voters, and the joint
entry waits while a manifest is proposed, because its bytes were counted against the old voters only.

## Tombstones

A tombstone is the replica's directory, renamed and then emptied. A marker file would need free space, and a full disk is
one reason for a move.

## What testing found

- The first version of the model did not finish: over 37 million states with three entries and two restarts. The
  exhaustive cases now bound campaigns, restarts and entries separately. A swarm search with larger bounds visited 14.7
  million states and missed the planted second hole, so it was dropped as evidence.
- Two broken variants passed at first, because the first leader was always the node that is removed, and it held the
  joint entry. The first leader is now a parameter.
- When a removed leader handed over to a new voter, appends stalled for 0.93 s of simulated time: the client did not know
  that node and looked up the log once per second. It now does so as soon as a replica names an unknown leader.
- Seed 3555 of 6,000: a new log never got a leader. Three of its voters restarted before they had created its files, and
  started as `lost`. Only the voters of the metadata log recorded at `format` that their disks had lost nothing, which
  nobody had noticed while every node was such a voter. Every formatted node now records it.
- Found by reading the shared write-ahead log, not by the seeds: its files keep the entries of a retired replica, under
  the epoch with which a new replica of that log also began. Recovery stopped at the first repeated index and dropped
  flushed entries. A replica that starts as `lost` now takes an epoch that no file holds.
- The first 600 seeds with moves had 25 failures, all in the simulator: it kept checking the retired replica of a node
  that had been added again.
