# Incomplete requests exhausted memory

- **Found by:** model-run tests of truncated input
- **How it showed:** 1,500 frame headers, or a stream of aborted HTTP bodies, ended a node.
- **Cause:** A header allocated up to 2 MiB. An HTTP handler took the only end marker of its connection, whose thread
  then waited 75 s for more.
- **Fix:** The buffer of a client frame grows with its bytes up to 32 KiB, and is then reserved whole before reading
  goes on. The end of an HTTP connection is remembered.
- **Cost:** Up to one more small copy per large frame.
- **Test:** `MemoryQuotaTest`, `HttpConnectionTest`
