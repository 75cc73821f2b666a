# A read quota starved most subscriptions of a user

**Found by** an independent model-run test, in which one of 64 partitions got nothing for 80 s. In the simulator, 3 of 16 subscriptions got all of 48 batches.

**Cause.** [The fix for bursts](read-quota-burst.md) makes all subscriptions wait for the same debt. The first to send then puts the user in debt again, and that was nearly always the same one.

**Fix.** `ReadRounds`: a subscription whose message has left the user in debt lets the others send first. A round ends when none of them does so within 0.1 s. The bucket saves that time, so the rate is unchanged.

At first a new subscription could always send, so short reads kept a round from ending, as an independent test showed. One that opens during a round now waits for the next.

**Test.** `QuotaTest.servesEachSubscriptionWithLargeBatchesInTurn`, `newSubscriptionsDoNotStarveAnOlderOne`.
