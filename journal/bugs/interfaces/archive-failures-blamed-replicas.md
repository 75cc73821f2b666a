# Failures of the archive were reported as `NO_QUORUM`

**Found by** independent model-run tests of the archive and the proxies.

**How it showed.** With all replicas active, a read from an unavailable store and a deletion that waited for its last
upload said that no majority answered. Through a proxy, so did a read of a missing object.

**Cause.** The client called every timeout with an answer `NO_QUORUM`. A proxy's cursor dropped its failure.

**Fix.** Nodes mark such answers in their text, which older clients only print. The client then reports `UNREACHABLE`, which
every caller already retries; a new code would have ended their retries. A cursor passes on `CORRUPT_DATA`, and an
unavailable store once as many attempts have reported it as the log has replicas.

**Test.** `ArchiveFailureMessageTest`.
