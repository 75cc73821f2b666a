# `server --check` printed the S3 secret

**Found by** an independent model-run test of the archive.

**Cause.** The command prints the configuration by its record components, which bypassed the masking in `S3Options.toString`.

**Fix.** It prints `ArchiveConfig.maskCredentials()`. No other setting holds a secret.

**Test.** `MainTest.printsNoArchiveCredentialsWhenCheckingConfiguration`.
