# A projection's changed options were ignored

**Found by** an independent model-run test of the clients.

**How it showed.** A projection that was deployed as protected stayed evictable, and one with a new snapshot kind blocked the log.

**Cause.** `CONSUMER_EXISTS` was taken as success.

**Fix.** `OpenConsumer` carries the options, and a change leaves a decision. Unregistering and registering would have released the floor in between.

**Test.** `AccountBalancesTest.changedOptionsReplaceThoseOfTheRegistration`.
