# `TIDEMARK_CLUSTER` replaced a proxy's own `bootstrap`

**Found by** an independent model-run test of the read proxies.

**How it showed.** In a shell that exported the variable, the proxy of a second local cluster connected to the first one and never became ready.

**Cause.** The variable is the default of `--cluster`, and options replace the file's values.

**Fix.** The variables apply only if the file has no `bootstrap`. The options still replace it.

**Test.** `ProxyCommandsTest.environmentDoesNotReplaceTheBootstrapOfTheFile`.
