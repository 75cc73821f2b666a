# Kafka clients stayed on a node that could not serve them

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** Clients asked a cut-off node for metadata during a whole partition. librdkafka 2.0 and kafkajs stayed for five
minutes with a preferred replica that had moved.

**Cause.** Clients keep asking a connected broker that answers "no leader", and keep a preferred replica through its errors.

**Fix.** After 3 s without any leader a node omits itself, and the nodes that know none either, from the brokers. It also closes
the connection if another node may be running; always closing would end kcat during an outage. A fetch with a rack that the node
cannot serve names another replica.

**Cost.** Clients reconnect during a long outage of a majority.

**Test.** `BrokerSelectionTest` covers the detection. The reaction of the clients was checked only on real processes.
