# A replaced projection took its consumer back

**Found by** an independent model-run test of the clients.

**How it showed.** A paused instance met the floor, reopened the consumer, and so fenced its successor.

**Cause.** Every recovery opened the consumer again.

**Fix.** `ProjectionConsumer` opens it once per run, and later only checks its epoch. It opens again only after an eviction, or if its own opening or rewind had an unknown outcome.

**Test.** `AccountBalancesTest.replacedInstanceDoesNotTakeItsConsumerBackAfterACut`.
