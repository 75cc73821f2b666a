# An exception in a deferred validation left its request unanswered

**Found by** a model-run review of the code. No input is known that causes such an exception.

**Cause.** The transport closes a connection whose handler throws, but a deferred validation runs in a timer.

**Fix.** `ValidationQueue` closes the connection, and drops the batches behind the failed one.

**Test.** `ValidationQueueTest.closesTheConnectionIfADeferredValidationThrows`.
