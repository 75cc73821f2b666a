# librdkafka with manual commits never recovered from a rewind of an idle log

**Found by** an independent model-run test, as a lead about two rewinds. One suffices.

**How it showed.** The commit of the replay got error 44, and the checkpoint stayed at 0 beyond the member's poll interval. A new record ended that.

**Cause.** The member was made to start over only by a commit after that interval, and such an application sends none without records.

**Fix.** A heartbeat does the same if the member's last commit was refused. aiokafka does not send its poll interval, so it still needs a record or `consumer resume`.

**Test.** `RewoundMemberTest.makesAMemberJoinAgainThatDoesNotRepeatItsRefusedCommit`.
