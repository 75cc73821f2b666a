# aiokafka's commits got error 44 after plain transfers

**Found by** an independent model-run test of the Kafka clients, as a lead.

**How it showed.** Two new readers with `assign` (aiokafka 0.16.0b1) ran during 50 transfers of the metadata log, and 463 of their 5,346 commits failed. None did if the first transfer followed the first commit, nor did any of a member.

**Cause.** aiokafka keeps its connection to a former coordinator. That connection had seen no consumer. The reader then registered the group at another node, and on its return looked like one that was replaced.

**Fix.** From format 4 on, `EpochUse.isFirst` marks the shared epoch that directly follows a Kafka client's registration. It replaces no reader that has seen no consumer.

**Open** if the reader commits backward, or continues after an operator's move, at another node. Its return then equals the commit of a replaced reader.

**Rejected, not built.** Forgetting a connection's epochs when it gets error 16. That would cover those cases, but accept a replaced reader on a connection that refuses it today.

**Test.** `ReturningReaderTest`.
