# Another team could block a Kafka group that reads no log

**Found by** a model that read the code; it was a known issue.

**Cause.** Users of one group id are separated by their rights on each other's subscriptions. Connect's workers subscribe to nothing, so anyone
with `checkpoint` for that name on any log joined them.

**Fix.** Without a subscription, two users form one group only if both have that right on a common log.

**Cost.** Workers that run as different users need such a log, or they form two groups.

**Test.** `SecurityTest.separatesTeamsInGroupThatReadsNoLog` of `kafka`.
