# `archive retire` could retire a running site

**Found by** a model-run reading of the code.

**How it showed.** A site was restored under the id of the lost one, and a drill was restored from it. Retiring that id
then also removed the manifests of the running site, and let the drill delete its objects.

**Cause.** The command took every instance with that id from which a log had been restored.

**Fix.** It asks for `--instance` if those instances are of several sites, or one was copied from another site of that id.

That refused one upgraded cluster too, since the manifest of an idle or deleted log still has format 3 and names no host.
Those now count as the upgraded site's, unless a log was restored under the same id. A named instance from whose end a fork
continues needs no `--force`; before, the command denied that it existed. After a second restore in place, the first
source was retired and its site unknown, so the command refused; a retirement now keeps its hosts.

**Cost.** A large cluster whose logs have no common voters must be named by its sites, or by `--instance CLUSTER_ID`.

**Test.** `ArchiveHistoryTest.retirementByAClusterIdThatTwoSitesShareNeedsAnInstance`.
