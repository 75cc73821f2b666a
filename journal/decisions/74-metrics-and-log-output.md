# 74 Metrics and log output

## Metrics

A gauge object per replica would have to be updated on the append path, and a histogram per replica is 22 series for
each of hundreds. So each event loop has one set of plain counters, and all gauges are read during the scrape, on the
owning loop, 16 replicas per task. An append batch costs two clock readings and one increment. Only the leader reports a
log's retention and consumers, which avoids five copies of 120 consumers.

One node that led 10,000 logs answered a scrape in about 1 s with 10.6 MB, and `/ready` in 0.25 s, on a shared machine.

The first scrape of an idle log found a bug. Fifteen seconds after its last append it still reported 36 MB/s and refusal
in 11 s, because an idle log takes no rate samples. The alert would never have cleared. A query now adds a sample first.

## Log output

Read through a killed leader, a replica that restarted empty behind the floor, and a lost majority:

| Seen | Changed to |
| --- | --- |
| A follower that lost its majority logged nothing about the log. The leader logged one `INFO` line | A `NO_LEADER` warning after 3 s, with the silent nodes and the next step |
| A recovery logged only its start and its end | `CATCHING_UP` with the offsets reached, and `SERVING` at the end |
| "cannot reach node" appeared once per event loop, up to four times here | Once per node |
| "the disk holds entries up to 76" gave an index that no command shows | The offset, and what the state means |

The reports repeat after 12 s, 48 s and so on up to every 10 minutes, since every replica of a node may be waiting.
