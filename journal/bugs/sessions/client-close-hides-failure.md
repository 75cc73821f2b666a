# Closing a client only logged failed records

**Found by** a model-run reading of the code.

**How it showed.** A program that closed its client but not its sessions ended normally, though records had failed.

**Cause.** `TidemarkClient.close` turned each session's failure into a warning.

**Fix.** It closes everything, and then throws the first failure that `flush` has not reported, as a session's `close` does.

**Cost.** A program that handles a failure through its future, and leaves that session open, now gets it again from `close`.

**Test.** `ClientGuideTest.closingAClientReportsAFailedRecordOfAnOpenSession`.
