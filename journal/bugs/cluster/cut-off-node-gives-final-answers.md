# A cut-off node gave final answers from its old catalog

Found by an independent model-run test under partitions. A re-created log's name resolved to the deleted log, so `log delete`
deleted nothing. A newly granted user got `ACCESS_DENIED` whenever the client asked that node first.

**Cause.** A failed barrier on the metadata log was ignored, so a client could not tell a current answer from an old one.

**Fix.** The answer carries `unconfirmedVersion`. For a lookup the client then asks other nodes; a confirmed answer wins, and
otherwise the newest catalog, also if it lacks the log. After an unconfirmed denial it tries the other nodes.
Refusing unconfirmed lookups was rejected, since logs must stay usable without the metadata log.

**Cost.** Without a metadata majority, a lookup asks up to 12 nodes and a denial takes up to 7 barrier timeouts.

**Test.** `StaleAnswerTest`, `StaleRightsTest.marksDenialAsUnconfirmedOnlyWithoutMajority`.
