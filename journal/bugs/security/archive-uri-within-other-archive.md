# One team's `archive-uri` made the site unrestorable

**Found by** an independent model-run test of the rights.

**How it showed.** A user pointed its log into the `manifests/` of another team's log. `archive verify` and `cluster restore` then failed for the whole archive.

**Cause.** Any path under a root was accepted.

**Fix.** `ArchiveConfig.checkNewUri` refuses, at creation and on update, a decoded path with a directory that an archive could own. It goes by
the names alone, because the other log may belong to another cluster or may not exist yet. Stored URIs keep working,
and a directory that one has created among the manifests is ignored (`ArchiveStoreFaultsTest`).

**Cost.** A path such as `ROOT/site/2027-10-10` looks like an instance, and must be listed in `archive-roots` itself.

**Test.** `ArchiveConfigTest`.
