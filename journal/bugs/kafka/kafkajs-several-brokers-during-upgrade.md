# kafkajs lost a confirmed record during an upgrade from 0.2.0

**Found by** an independent model-run test of upgrades.

**How it showed.** With one node of five still on 0.2.0, `sendBatch()` to two logs resolved without storing the record of a log whose leader had moved.

**Cause.** Below format 3, Metadata named the real leaders, because the single broker might have been a node that does not forward. That exposed [kafkajs's retry](kafkajs-retries.md).

**Fix.** Below format 3, a node names itself. A node of 0.2.0 that is asked for Metadata still names several brokers.

**Test.** `ForwardingTest.namesItselfAsTheOnlyBrokerDuringAnUpgrade`.
