# The console showed old state as current

**Found by** an independent model-run test in a browser. With three of five nodes dead it said "all are up". With its own
node paused it stayed green. It showed a deleted log's consumers and decisions as its successor's, and its pager read
"26–33 of 23 logs".

**Cause.** An unconfirmed node list was summarized like a confirmed one. A request that never ended set no error. Results
were tied to a log's name, and the decisions took the new id before their request had succeeded. The pager assumed that
earlier pages were still full.

**Fix.** Only a current list says which nodes are up. A poll reports `NO_ANSWER` after 5 s and keeps waiting, so that the
node's own error still arrives. A log's page restarts its polls when `log_id` changes. The list takes its position from
the new header `X-Start-Index`.

**Test.** `StaleStateTest` in `http/src/test/browser/test_console.py`; all five cases fail on 0.1.0.
