# A node's restart ended the HTTP readers of a running proxy

**Found by** a CI run: after a restore of all nodes, the four HTTP read loops of `ConsumerContractTest` got `INVALID_ARGUMENT` instead of `HISTORY_DIVERGED`. The code is that of 0.3.0.

**Cause.** A read with `proxy` is refused unless a node lists that address. Nodes keep the list in memory, and a proxy announces itself twice a second, so a node that
has just started lists none. The refusal had status 400, which tells a client not to retry.

**Fix.** The answer is `UNREACHABLE` with status 503, as the Java client and the command line report a proxy that does not answer. The node still connects to no unlisted address.

**Cost.** A mistyped address gets 503 too, since no node can tell it from a proxy that is starting.

**Test.** `MonitoringTest.readThroughAProxyIsRetriableUntilItHasAnnouncedItself`, which failed before.
