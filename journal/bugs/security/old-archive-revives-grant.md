# An archive of 0.3.0 brought back a revoked grant

**Found by** the fix that versioned the archived rights, which listed it as open.

**Cause.** Release 0.3.0 stored a grant only in the manifests of the logs that it matches. A log that stopped uploading
before a revocation has the same objects as an idle one whose grant is valid.

**Fix.** A restore omits a grant unless a versioned object or the cluster's last upload shows it, and prints it.
`--confirm-rights` restores those grants and their users' tokens, also once the logs exist. An option was needed because
only a restore can bring back a token.

The first version selected the rights of existing logs anew. An independent model-run test made it undo a revocation in
the target, and restore nothing under the lost cluster's id. A restore now records what it omits, and a confirmation restores
only that.

**Cost.** With several logs, the restore of an archive that only 0.3.0 has written nearly always needs that confirmation.

**Test.** `AccessRestoreTest.omitsUntilConfirmedWhatRelease030MayHaveRevokedAfterItsLogStoppedUploading`.
