# A log filled behind commits whose failure no application saw

**Found by** a model that read the reference.

**Cause.** kafka-clients and librdkafka only log error 44 of an automatic commit, so a suspended reader with `assign` ran on while its checkpoint stayed. kafkajs repeats a failed automatic commit only
with its next batch, and a full log has none.

**Fix.** After a minute of refusals on one connection the error becomes 82, which both clients raise from the next poll (`HiddenRefusals`). After a retriable failure of a kafkajs member's commit, the group
rebalances once the log has a majority; kafkajs commits before it joins.

**Cost.** The text of error 82 speaks of a static member; the node logs the real reason. An application that sees error 44 and keeps committing for a minute gets it too.

**Test.** `HiddenRefusalsTest`, `UnavailablePartitionTest`.
