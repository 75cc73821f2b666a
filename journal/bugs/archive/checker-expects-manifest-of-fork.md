# The simulator expected a fork's manifest before its first upload

**Found by** seed 51758 of the campaign, as a failure of `ArchiveIsComplete`.

**Cause.** The checker was wrong. It reads the store after each advance of the archived point and each deletion. An object was deleted between a fork and its first commit, and the checker looked for a manifest of the new
instance only. The instance that the fork had left still had its manifest, which covered that point.

**Fix.** While a fork has no manifest, the checker applies all its checks to the manifest of the instance that the fork pins. The seed then passes.
