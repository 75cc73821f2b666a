# A projection that could not start had already changed its consumer

**Found by** a model-run reading of the code.

**How it showed.** A projection with a new kind failed with `BELOW_FLOOR`, after it had fenced the running instance and replaced the
consumer's kind. The floor then waited for a kind that nobody publishes, and no longer for the old one.

**Cause.** The opening and the rewind were two commands.

**Fix.** `OpenConsumer` carries the projection's start, and validates and rewinds in the same step.

**Test.** `OwnershipTest.openingWithAKindThatCannotStartChangesNothing`.
