# A damaged manifest of a drill blocked every restore of its log

**Found by** a model-run reading of the code.

**Cause.** The selection read the manifests of all instances before it applied `--instance`.

**Fix.** A damaged manifest fails only a selection that could mean its instance. `archive retire --instance NAME --force`
retires that instance, but cannot find its pin.

**Test.** `ArchiveHistoryTest.damagedManifestFailsOnlyTheSelectionsThatCouldMeanIt`.
