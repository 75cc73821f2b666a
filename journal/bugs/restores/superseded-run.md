# A superseded run counted toward quorums

Found by independent model-run tests of host replacement and of restores. An offset was acknowledged twice after a
paused host resumed beside its replacement, or after an outdated witness met a restored disk. After two restores, a
voter accepted the witness of the other history and returned uncommitted records.

**Cause.** A witness showed only that a disk held a term and an index. Nothing told a run, or its peers, that another
run of the node had come in between.

**Fix.** Rejoin and first entries name the activation of each node, and replicas keep the newest in their hard state
(`ActivationTable`). Messages and witnesses name the activation that they descend from. An older one counts for nothing
and restarts. A leader gives a run that replaces another its rejoin entry only after it has answered a new heartbeat, so
that a delayed message supersedes nobody.

**Cost.** 30 bytes per message, one hard state write per replica for each rejoin, and one more round trip before it. A
replacement that a unanimous election activates is [named in the vote requests](replaced-host-after-unanimous-election.md).

**Test.** `SupersededRunTest`; the model cases `rules-superseded-run` and `superseded-run-counted`.
