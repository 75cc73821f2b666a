# `node drain` and `node moves` gave wrong answers

Found by independent model-run tests of the operator's tools. `node drain` succeeded while the node led a log, if one
report took over 500 ms. `node moves` showed 61 waiting logs of 3, and called a queued repair impossible. `log create`
accepted `snapshot-kinds=position`, which `log update` refuses.

**Cause.** A missing report was read as "does not lead". The estimate ignored `max-bytes`. The two commands had separate
checks.

**Fix.** A silent node counts as leading until the log has another leader or the node is listed as down. The estimate uses
the mean size and is bounded by the number of logs. Both commands call `SnapshotCatalog.requireValidKind`.

**Test.** `NodeChecksTest`, `RedundancyTest`.
