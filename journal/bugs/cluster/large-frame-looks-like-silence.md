# A large frame on a slow link looked like silence

Found by independent model-run tests on limited links. A 15 MB record deposed one leader after another at 200 Mbit/s, a
follower at 20 Mbit/s never got past it, and a 1 MB record on a slow client link was never acknowledged.

**Cause.** Election timeouts, receipts, node heartbeats and client pings counted only whole frames, and waited behind
the large one. Each timeout started the transfer again.

**Fix.** The transport reports every 50 ms that a frame of 64 KiB or more is still arriving. The accepting side answers
with an unsolicited `Done`, which old clients and nodes already take as a sign of life. Followers, the leader, the node
monitor and the client count the report as contact. A leader counts any reply toward its quorum check, not only answers
to its newest heartbeats.

Failed attempt: leaving sleeping followers out. The large entry is often what wakes the log.

**Cost.** Under a constant stream of slow frames, a leader whose replica has stopped on a live node is replaced up to 15
s later. Frames that take longer than 4.6 s needed [another fix](slow-entry-deposes-leader.md).

**Test.** `ReachableMajorityTest.keepsLeaderWhileItsMessagesWaitBehindLargeFrame`, `FrameProgressTest`.
