# `snapshot fetch` widened the permissions of its output file

**Found by** an independent model-run test of the clients.

**How it showed.** A file of mode 600 became 644.

**Cause.** A new file was renamed over the old one.

**Fix.** The new file begins as a copy with the old one's attributes, and is then truncated. That costs one copy of the old file.

**Test.** `SnapshotFileTest.fetchKeepsThePermissionsOfTheFileThatItReplaces`.
