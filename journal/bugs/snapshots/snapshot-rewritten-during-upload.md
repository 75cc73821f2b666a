# A file that changed during its upload was published as a mixture

**Found by** an independent model-run test of the clients.

**How it showed.** The snapshot had a valid SHA-256, and a cut then removed the records and the intact snapshot.

**Cause.** Only the length was compared.

**Fix.** The file is read once before the upload, and the last chunk is sent only if the checksums agree. Modification times were rejected: they are coarse, and a rename changes what the path names. The cost is a second read. A writer that stands still throughout cannot be detected.

**Test.** `SnapshotFileTest.publishesNothingOfAFileThatIsRewrittenDuringTheUpload`.
