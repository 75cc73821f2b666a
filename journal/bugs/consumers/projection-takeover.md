# A projection missed what happened while it waited for its consumer

**Found by** two independent model-run tests, from reading `ProjectionRunner`. Both leads were reproduced against real nodes.

**Causes.** A run read the projection's durable offset once, before it waited for the cluster, so it applied again what the previous instance stored meanwhile.
A recovering run registered its consumer again after any eviction, so it undid an operator's eviction of a protected one.

**Fix.** The offset is read before each attempt and after the takeover. Only an evictable consumer is registered again within a run.

**Tests.** `standbySkipsRecordsThatAnotherInstanceStoredBeforeTheTakeover` and `protectedProjectionReportsAnEvictionDuringItsRecovery` of `AccountBalancesTest`.
