# A user with a Kafka group's name on another log could block the group

**Found by** a model reading the code.

**How it showed.** One user joined `shared` for its own log. Another, with rights only on a second log, then got error 30 from joins and commits.
A new member also needed rights on logs to which the group had stopped subscribing.

**Cause.** The coordinator held one group per name, required the right on all of its leases, and never dropped a lease.

**Fix.** `GroupTable` holds several groups per name. A request goes to the group that has its member, reads one of its logs, or shares all
rights with it; otherwise it starts a new one. Leases without a subscriber are dropped at a join, and before a denial.

**Not fixable.** A group that reads no log has only its name, and the grants say that both users may use it.

**Test.** `SecurityTest.separatesTheGroupsOfUsersWhoShareOnlyTheName`, `requiresNoRightOnALogToWhichTheGroupNoLongerSubscribes`.
