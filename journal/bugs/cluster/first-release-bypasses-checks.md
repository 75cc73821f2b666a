# Data and clients of 0.1.0 bypassed the checks

**Numbers.** Format 1 stored neither digests, session names nor gaps. The duplicate check guessed their offsets, and counted a deleted record
as stored if a later line matched, so a skipped number could be reported as a duplicate and lost. Refusing only deleted records would leave
another session's equal record. Every number without a digest now gets `NUMBER_UNVERIFIED`, and the guessing is deleted. The price is that a
true retry of such input is refused too, which loses nothing.

**Requests.** A missing field decodes as 0, which switched its check off. `RequiredFields` refuses those requests where they enter a node,
from format 3 on. Format 2 would have been possible, but clusters of 0.2.0 accept such clients today. Our own callers needed no change:
the Kafka listener's commands look unstamped, but the client library stamps them. The scenarios' raw requests had to get the fields.

The branches for 0 stay in the checks: stored entries are replayed through them, and a mixed cluster still serves such clients.

**Tests.** `UntrackedNumbersTest`, `LateCommandTest.refusesTheUncheckedChangesOfTheFirstRelease`.
