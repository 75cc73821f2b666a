# Late proxies stay together

## Problem

A proxy's stripes reach back about 1.5 to 2.5 s at 150 MB/s. A proxy or reader that is later than that costs the replicas a copy of the stream, and they have four to nine to spare.
After a common stall, 15 hosts are late by different amounts, and none would catch up.

## Options

| Option | Verdict |
| --- | --- |
| A forwarding plan per group of similar lag | Not built. A new root has no history of its slots, so each change of a group would cut off its late members |
| Roots fetch their old slots for late peers | Not built. It delays no current proxy, but needs a second stripe cache and one block size for all |
| Waiting for any late peer | Failed in [entry 161](161-slow-hosts.md#what-failed): one slow host stopped all |
| **Waiting for the fourth-latest peer** | Chosen. Up to three slow hosts delay no other |

## Design

Each announcement has the proxy's lag per log. Lags are compared rather than offsets, since an announcement is up to 1 s old.

- A proxy withholds credit while four peers are later than itself by half the reach. It ignores peers that are over 8 s late, which bounds its own delay.
- Its readers may add that lag to their 1.8 s, so that slow readers on many hosts stay in their caches.
- A proxy that has been out of the reach of two thirds of its peers for 1.5 s reads [blocks](210-late-readers.md) from the replicas, until it is within reach again.

The price: four slow hosts can delay the readers of all others by up to 8 s, and slow readers on four hosts by up to 9.8 s.

## Results

One run each; the former code was not run in these cases.

| Case | Result |
| --- | --- |
| Simulator, 150 MB/s: ten proxies pause for 3.0 to 5.7 s | Within 0.15 s of each other 1.3 s after the last resumes. The lag then falls by 0.75 s per second, on 2.6 to 3.9 copies. The run was stopped at a lag of 1.5 s |
| Real processes, 113,000 records/s: six hosts pause for 3 to 5 s | The lag peaks at 7.3 s, and is 3.5 s eleven seconds later. The guest was overloaded, as in entry 210 |
