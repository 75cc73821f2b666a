# A cached probe made kafkajs lose or repeat a send

**Found by** an independent model-run test of the Kafka clients. It is a regression of [the probe](kafkajs-redistributes-retry.md).

**How it showed.** A producer had sent one value twice, and its single broker had changed from A to B. A send with keys was confirmed and not stored if B was killed during it, and stored twice if A was.

**Cause.** kafkajs caches the probe for five minutes. `sendMessages.js` lists A, fails at a hidden leader, and keeps A in its list. The next attempt sends the records to B, and a request without topics to A.
If that succeeds, no later attempt sends anything to A. If it fails, the records go to the next broker under new sequences.

**Fix.** A new send is refused once more after its probe, so the client caches complete Metadata. A request without topics gets no response, since only a timeout neither succeeds nor refreshes Metadata.

**Rejected, not built.** Removing the probe: an equal send then takes one retry per partition, which fails with the default of five. Refusing a real retry after its probe has the same effect after each fault.

**Cost.** Each send without keys that equals the previous one, and follows it by 0.2 s or more, takes two retries. It took one in five minutes. With a cached probe, a change of broker costs one `requestTimeout`.

**Open.** The probe stays cached after a real retry. The duplicate remains if the broker then changes, and A fails during a send to hidden partitions, and a third node becomes the broker.

**Test.** `ChangedRetryTest.probesOnlyTheLatestOfManyEqualRecords`, `EmptyProduceTest`; the script `kafkajs-probe-loses-confirmed-send`.
