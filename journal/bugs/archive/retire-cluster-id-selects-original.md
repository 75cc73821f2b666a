# Retiring a rehearsal by its cluster id also retired the original

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** `archive retire ID --instance ID --force` removed the manifests of both sites with that id. An idle log of the
running original could then not be restored.

**Cause.** `InstanceSelector.requireOneSite` counted the sites only without `--instance`, but a cluster id selects no site.

**Fix.** It counts them unless every instance is selected by its name or site.

**Cost.** A large drill whose logs have no common voter has several sites, and each must now be named.

**Test.** `ArchiveHistoryTest.retirementByAClusterIdThatTwoSitesShareNeedsAnInstance`.
