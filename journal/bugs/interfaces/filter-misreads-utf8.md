# An HTTP filter with unescaped UTF-8 matched nothing

**Found by** an independent model-run test of the clients. `curl ".../records?key=Müller"` got status 200 and no record.

**Cause.** Netty decodes the request line as Latin-1. **Fix.** The router decodes those bytes as UTF-8.

**Test.** `FiltersAndShardsTest.filtersByAKeyOfUnescapedUtf8` in `http`.
