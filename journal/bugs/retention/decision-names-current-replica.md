# A cut's decision named a replica that held every deleted record

Found by an independent model-run test of the operator's tools. After the leader was killed, each cut listed it under
`replicas_left_behind`.

**Cause.** A new leader takes the durable offset of a follower that has not answered to be 0.

**Fix.** Such a follower is known to lack only the records of the present term, so the decision uses that offset.

**Test.** `ControllerTest.cutNamesAnAbsentFormerLeaderOnlyForRecordsOfLaterTerms`.
