# Split votes after the loss of a rack

**Problem.** `FailoverCostTest` took 1,113 to 1,148 ms at 1,000 nodes, and 640 to 740 ms below ([review 151](../reviews/README.md)).

**Cause.** It was no cost of size, but the slowest of more samples. Of 3,317 elections, all but four ended within 871 ms. Each of those four was a split
vote. The three remaining voters noticed the pause up to 0.15 s apart. The successor's round stayed open while it waited for the last one. The second
voter had granted that round, and later began its own, which the successor granted. The last voter's grant then completed both. The rule that a later
candidate yields had no effect, because the successor's request had arrived before that candidate's round began.

**Change.** A candidate with precedence repeats its requests before it grants a pre-vote, so the other round ends first. It does so only in its first
eight rounds; otherwise a candidate that reaches one voter could block that voter forever. No safety rule changed, and so neither did the model.

**The limit of 1 s is still missed.** The run then took 1,133 ms, with a limit of four rounds and of eight; blaming the four was a wrong guess. Its slowest
election had no split vote: a voter that was needed noticed the pause only after 1,128 ms, although the client had asked it at 287 ms. Seven logs took over 1 s.
That cause is open, so the test keeps 3 s above 300 nodes. The trace also showed the successor interrupting five rounds without asking the others again.
It now repeats its request to all voters, and counts that as a round; this was not run at 1,000 nodes.

**CPU per election** was 4.9 ms at 200 nodes and 7.1 ms at 1,000, once catalog entries [shared their values](186-controller-event-loop.md). The simulator holds 1,000
catalogs of 10,000 entries in one heap, so the earlier doubling was probably garbage collection. The same run on a busier machine showed 19 ms.
