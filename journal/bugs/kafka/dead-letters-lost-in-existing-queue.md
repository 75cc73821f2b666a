# Dead letters with another client id were lost if their queue existed

**Found by** an independent model-run test; the rest of [an earlier fix](dead-letters-under-another-client-id.md).

**How it showed.** With `producer.client.id` set and a queue made by `log create`, Connect 4.4.0 lost three of three dead letters, and its checkpoint passed them.

**Cause.** Connect names the queue only in CreateTopics, and sends that only if the list of all topics lacks it.

**Fix.** `connector-dlq-adminclient-` gets an empty list. Its CreateTopics then opens a named session in the existing log, and gets "already exists", which Connect accepts. A batch of kafka-clients
that is refused for lack of idempotence is stored if that session exists. Any other outcome of the declaration fails the task before it reads.

**Rejected, from Connect's source.** Holding the sink's checkpoint after a refusal: `RetryWithToleranceOperator.execute` does not wait for the send, so the commit can arrive first, and at another node.
A retriable error leaves the records in the producer's memory while the checkpoint advances. Setting `allow-non-idempotent` needs `admin`.

**Cost.** Connect logs "Topic doesn't exist" at each start of such a task. Its admin client needs `append` on the queue once. Any kafka-clients producer may write to that log without idempotence. Each such
refusal costs a query. It needs format 4.

**Open** if the admin client's id is replaced too, by `client.id` or `admin.client.id` of the worker. Its only request then equals that of `kafka-topics --list`, which must get the true list.

**Open** too for a task that started before format 4, until it restarts (`DeadLetterTest`; not run with Connect). Release 0.3.0 refuses those dead letters as well, and the task sends no second CreateTopics.

**Test.** `DeadLetterTest.storesDeadLettersUnderAnyClientIdInAnExistingLogThatConnectHasDeclared`.

**Replaced** by [a retriable refusal](../../decisions/450-retriable-refusals.md); the fix and its test are removed.
