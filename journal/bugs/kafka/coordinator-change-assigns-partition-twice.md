# A change of coordinator gave a live member's partitions to another

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** With one member inside a batch of 12 s, a transfer of the metadata log left a key on its oldest record, and Streams lost nine updates. A rewind of another partition did the same.

**Cause.** Membership was not replicated. The new coordinator, or a group that was reset, started a generation as soon as the first member had joined.

**Fix.** The catalog stores the members (`KafkaMembership`, format 4). A coordinator first appends a record that fences its predecessor's changes, then loads the members as `Predecessors`, for
which the next generation waits. A client learns its member id, or that the id is unknown, only once that is stored. One that has lost its id is recognized by its user, host and client id. A static
member's successor replaces it at once, and the stored instance id keeps the replaced one fenced.

**Failed attempt.** Rebuilding the membership from the members' requests, with their count in the low bits of the generation and a discovery time of 6 s. It missed a member that had been told to
join, and slow members of groups of over 15.

**Cost.** One record in the metadata log per rebalance, on which joins wait. After a change of coordinator a group waits for the session timeout of a member that died too, as on Kafka, or for the
rebalance timeout of one that died after it was told to join. Until the cluster has format 4, nothing is stored and nothing waits.

**Limit.** A client that was told to join counted as stopped once its connection closed. That [was fixed later](member-overlaps-after-lost-connection.md).

**Test.** `ReplacedGroupTest`, `KafkaMembershipTest`.
