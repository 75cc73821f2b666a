# Another service's certificate was accepted as the user admin

Found by an independent model-run test of security. With a shared authority, a certificate with `CN=admin` that was issued
for another service deleted a log.

**Cause.** A certificate without a `tidemark://` name was identified by its common name, which names no cluster.

**Fix.** Such a certificate is refused unless the nodes have `accept-common-names=true`. **Cost.** Clusters that rely on common names
must set that before the upgrade restart. Certificates from `tidemark certificate` always had the URI name.

**Test.** `StaleRightsTest.refusesCertificateThatNamesNoCluster`.
