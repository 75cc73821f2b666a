# Two replicas with one name failed every scrape of their node

Found by an independent model-run test of a restore of the metadata log.

**Cause.** A node keeps a replica that the catalog lacks, even if another log has taken its name. The metrics were labelled by name
only, and the Prometheus library refuses equal labels.

**Fix.** Such replicas are labelled `NAME#ID`.

**Test.** `ReplicaMetricsTest`.
