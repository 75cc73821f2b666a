# Shared subscriptions, and subscriptions that stop silently

## Problem

A host with eight readers needs eight copies of the stream when its proxy stops: 1.2 GB/s on a link of 560 MB/s. The other proxies of its rack cannot help, because the
limit is the host's own link. The readers may each have their own client.

## Options

| Option | Verdict |
| --- | --- |
| Restart the proxy | A supervisor should, but the readers fall behind until then |
| One upstream subscription per process, always | A blocked callback of one client would delay all others, and every reader would pay a handoff |
| A cache of recent records per process | Needs its own budget, and its own checks of the floor |
| **Loans between subscriptions that the network delays** | Chosen. No memory beyond the windows, and no cost for other readers |

## Design

A subscription joins `SharedReads` when one connection is first too slow for it. It then **borrows** from a member that is at most 32 MiB behind it: it waits until that
**lender** has reached its offset, and delivers the lender's buffers. The reader that is ahead waits, so nothing has to be retained for the one that is behind.

| Risk | Rule |
| --- | --- |
| Rights, eviction, deletion | The borrower keeps its own subscription without credit, and delivers only while that is open. It renews it each second while it is behind |
| Another history | The leader epoch ids of the record before the borrower's offset must be equal |
| Records that a restore has discarded, still in the lender's socket | The lender's request must be younger than the borrower. Otherwise it makes a new one |
| A slow, blocked or closed lender | Its first borrower replaces it: at once if it is closed or half of its window is unused by its caller, and otherwise after 1 s |
| A slow borrower | It leaves when its window is full |

Readers of a loopback address never share. That would save no link, and would make `fan-out` measure one reader instead of 120. A benchmark process with several
readers of a remote cluster does share, so a run without proxies needs one copy per process.

## What failed

- Looking for a lender only while striping. Eight striped readers first filled the link with 8 to 20 copies of credit. The search now precedes the stripes.
- Sending the borrower's request on its connection for records. The answer waited behind megabytes that were already queued, until it timed out. It now uses the
  connection for requests, and the abandoned connection is closed so that its sender drops the queue.

## Measurements

In `SharedReadTest`, eight readers of 15 MB/s on a link of 56 MB/s are current on 1.1 copies after 3 to 4 s.

With 120 readers on limited links and one proxy killed, one run on real processes verified at the full rate. Its slowest delivery took 2.1 s, and its slowest append 111 ms.

## Subscriptions that stop silently

A source that answers pings but sends no records looks like an idle log. After 6 s without a delivery, `DeliveryMonitor` asks a random replica for its end, with a
local subscription without credit. That needs only the right to read, passes no barrier, and works with release 0.2.0. If the log has advanced and another interval
brings nothing, the reader subscribes again. The interval doubles up to 48 s while the log is idle, and after each renewal, since one frame can take that long on a slow link.
