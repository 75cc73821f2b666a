# What the Spin model found

## Problem

The restart rules of [03-restart-rules.md](03-restart-rules.md) rested on a discarded random simulator, which had missed two known executions. It also had a
perfect witness and synchronous followers. The implementation has neither: its witness records content (term, vote, durable index, that entry's term, commit
index), and a follower acts on terms and entries that are still in its disk queue. `model/` checks those concrete rules; its README has the bounds.

## Findings

Findings 1 and 2 were suspected while writing the rules down, and then confirmed by scripted runs with five voters and asynchronous disks. We did not look
for them with unscripted search.

**1. A witnessed commit index could outlive the term that it was learned in.** No disk fault is needed (`five-witness-commit-ahead`):

1. B receives entry 1 in term 1 and starts to flush it.
2. C wins term 2 without that entry. A then wins term 3 and commits it.
3. B learns term 3 and the commit index in memory. Its earlier flush completes, so it writes a witness with term 1 and commit index 1.
4. B crashes before term 3 is durable, and restarts `ACTIVE` in term 1 with entry 1 applied.
5. A delayed append from C, in term 2, replaces the applied entry.

The rule in the model is now: the witnessed commit index advances only while the durable term equals the term in memory. By the same reasoning a state
checkpoint must not become durable before the current term does; that case is not modelled.

**2. A vote could be granted as `RECOVERING` and sent as `ACTIVE`** (`five-old-vote-sent-as-active`). An emptied replica grants a vote in term 2, and the reply
waits for its disk. The leader of term 3 delivers its rejoin entry. One flush then activates it and releases the reply, and the candidate wins term 2 without a
committed entry. A majority is already in term 3, so that leader cannot commit, but leader completeness no longer holds. The rule in the model is now: a
`RECOVERING` replica drops its held votes when its term advances.

**3. The witness does not cover the bytes of stored snapshots** (`snapshot-faulty-until-active`). A rollback to a copy with the same log, but without a snapshot
that the voter had acknowledged, passes the witness. Three such rollbacks in sequence lose the snapshot although at no time are more than two voters not
`ACTIVE`. The limit of two faulty voters protects a snapshot only if a voter counts as faulty until repair has restored its bytes.

With rules 1 and 2, no search found a violation. Delayed reports of an earlier process, vote requests sent in parallel with the candidate's own flush, a
`RECOVERING` leader, and ReadIndex acknowledgements in a term that is not yet durable are all part of the searched behaviour.

The model also reproduces the design study: plain Raft loses a committed entry after one rollback, cold start fails in both of its executions, and so do four
votes in place of five and the removal of each clause of the vote rule. The resent vote request takes five voters, three terms and three rollbacks.

## Wrong guesses

- We expected a checkpoint install that resets the witnessed index to 0 to lose data. It does not (314,818 states): a replica installs only a prefix that a
  majority of the others has committed. The variant stays as a case that must hold.
- We expected a violation when a follower reports durability before its term is durable. There was none (152,295 states): only entries of the leader's term
  commit by counting, and the FIFO queue writes the term before them. The variant was removed. The rule matters if the queue ever reorders.
- Becoming `ACTIVE` before the flush caused no violation with one term (25,884 states), where a rejoin entry commits only when a majority of the others holds
  it. With two terms it does.

## Making the search finish

| Model of three voters, two terms, two entries | Result |
| --- | --- |
| Rollback enumerates every log prefix and hard state; failed campaigns stay in the state | Unfinished at 2.9 million states after 60 s, with 32 transitions per state |
| Rollback chooses the creation copy or a copy near the witness; failed campaigns are discarded | Complete at 1,078,928 states in 11 s |
| The same with crashes and rollbacks only | 80,114 states |
| That, with every disk asynchronous | 12,171,676 states |
| That, with only one follower's disk pipelined | 818,498 states |

The two changes of the second row were made together and not measured separately. Asynchronous disks cost a factor of 150, so the cases slow down one disk at a
time where they need a third term. Representing nonces as bits lets restarts be unbounded.

For five voters we tested each partial search against a known defect, the four-vote quorum. With synchronous disks, a swarm of short bitstate runs finds it
after 2.6 million states. With two pipelined disks it missed it in 2,000 runs (15.6 million states), and with five asynchronous disks in 600 runs. We therefore
dropped those swarms and use scripted prefixes there. The Java simulator has to cover that configuration.
