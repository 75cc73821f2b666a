# Text with an unpaired surrogate was stored altered

**Found by** an independent model-run test of the HTTP API: a UTF-16 body with a lone surrogate got 200, and the record
held U+FFFD.

**Cause.** The JSON parser decodes UTF-16 with replacement, before the existing check. `String.getBytes` likewise stored
`?` for such a character in an owner, a reason, a URI or a Java client's header name.

**Fix.** `JsonBodies` decodes every JSON body strictly. `Names.requireEncodable` checks texts and header names. Names of
logs, sessions and consumers were already limited to ASCII.

**Cost.** A body in UTF-32, which was never documented, is refused.

**Tests.** `RecordsTest.refusesABodyWhoseEncodingIsInvalid` and `refusesAnUnpairedSurrogateInATextOrAHeaderName`.
