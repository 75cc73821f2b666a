# Kafka consumers stopped on names and on missing logs

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** A consumer that was assigned a log before it existed never read it. Group ids such as `app#1` and topics such as
`_schemas` were refused, and one such topic stopped a whole subscription.

**Cause.** OffsetFetch answered a missing log with an error, after which librdkafka does not ask again. Kafka's rules for names
are wider.

**Fix.** A missing log has the committed offset 0. Other group ids are escaped into consumer names, since validation of those is
part of applying an entry. A log name may begin with `_`, and any other topic that only Kafka accepts is unknown.

**Cost.** Nodes and clients of the previous release cannot resolve a log whose name begins with `_`.

**Test.** The tests of names and of the missing log in `GroupTest`.
