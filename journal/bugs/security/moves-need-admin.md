# GET /moves answered 403

Found by an independent model-run test of the HTTP API, whose documentation gives this route to any identity.

**Cause.** `ListMoves` needed `admin` on `*`. **Fix.** Any user may send it, and gets the totals and the moves of the logs on
which they have a right.

**Test.** `StaleRightsTest.listsOnlyMovesOfVisibleLogs`.
