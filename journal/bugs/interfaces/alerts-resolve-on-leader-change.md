# Alerts resolved when a log's leader changed

Found by an independent model-run test with a real Prometheus. Only the leader reports a log's series. The old leader's went stale
before the new leader was scraped, which resolved the alert and restarted its `for` timer.

**Fix.** While a log has replicas but no scraped leader, each such alert keeps its state through `ALERTS`. `keep_firing_for` does not
keep a pending alert, and `last_over_time` would bring back the values of earlier leaders.

**Test.** `alerts-test.yml`, "An alert on a log survives a change of its leader".
