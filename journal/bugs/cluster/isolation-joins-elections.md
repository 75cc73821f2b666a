# Two elections counted as one long isolation

**Found by** a model's reading of the Kafka listener; reproduced only in a unit test.

**How it showed.** A node that was asked during one election of the metadata log, and next during another, took itself for isolated at
once. It then left itself out of the brokers, and could close the client's connection.

**Cause.** Only clients' requests probed for a leader, so nothing reset the start of the outage in between.

**Fix.** A node that has found no leader probes again each second until it finds one. Ending the series after a gap was rejected,
because a client that asks rarely would never be redirected.

**Cost.** One lookup and one probe of the metadata replicas per second, on nodes that were asked during an outage.

**Test.** `BrokerSelectionTest.doesNotJoinTwoElectionsBetweenWhichNoClientAsked`.
