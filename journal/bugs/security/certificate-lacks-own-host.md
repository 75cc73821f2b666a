# A renewed certificate without the node's host replaced the working one

Found by an independent model-run test of the operator's tools. `server --check` passed, the node loaded the file and kept
leading, and no client could connect to it.

**Cause.** A node checked its own certificate's identity, chain and expiry, but not its host names.
**Fix.** The certificate must name the host of the advertised native address; otherwise the previous one stays in use.

**Test.** `CertificateHostsTest`.
