# The catalog and the rights were not stored again after a full disk

Found by a model-run reading of the code. A failed write of `catalog` or `access` was repeated only after the next change, so a restart
without a metadata majority could find old addresses or revoked rights long after the disk had room again.

**Fix.** Both writes are retried every 5 s.

**Test.** `NodeFileRetryTest`, for the catalog.
