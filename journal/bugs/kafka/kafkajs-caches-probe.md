# A cached probe made kafkajs lose or repeat a send

**Found by** an independent model-run test of the Kafka clients. It is a regression of [the probe](kafkajs-redistributes-retry.md).

**How it showed.** A producer had sent one value twice, and its single broker had changed from A to B. A send with keys was confirmed and not stored if B was killed during it, and stored twice if A was.

**Cause.** kafkajs caches the probe for five minutes. `sendMessages.js` lists A, fails at a hidden leader, and keeps A in its list. The next attempt sends the records to B, and a request without topics to A.
If that succeeds, no later attempt sends anything to A. If it fails, the records go to the next broker under new sequences.

**Fix.** A producer that has used a key in the log, on its connection or in its last five batches of a partition, gets no probe. A request without topics gets no response, since only a timeout neither succeeds nor refreshes Metadata.

**Failed attempts.** Independent model-run tests broke both within minutes.

- Refusing a new send once more after its probe, so that the client caches complete Metadata. The probe of a real retry stayed cached, and 200 producers under faults stored 41 sends twice. Each equal send on a healthy cluster took seconds, and some failed.
- Refusing a real retry too, if the producer uses keys. A probe that named another broker stayed cached, and the same load stored 18 records twice, against 24 without it.

**Rejected, not built.** Removing the probe: every equal send then takes one retry per partition, which fails with the default of five.

**Cost.** A producer that uses keys takes up to one attempt per partition for a retried or equal send without a key. A check reads up to five batches per partition instead of one. With a cached probe, a change of broker costs one `requestTimeout`.

**Open** for a producer whose keys were not seen: a send with keys is stored twice if its broker changes after a probe, and again during that send. Withholding the response has traded the loss for a longer window of that duplicate.

The same load then stored nothing twice in three runs with 638,000 records. One case still fails after all retries: several records without keys went to one partition under a cached probe, after the first key.

**Test.** `CachedProbeTest`, `EmptyProduceTest`; the scripts `kafkajs-probe-loses-confirmed-send` and `kafkajs-cached-probe-stores-send-twice`.
