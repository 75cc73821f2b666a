# 140: A quota for snapshots, and max-min fairness

## Problem

Records and snapshots shared one budget, and a full log needs a snapshot before it can free space. Each outage of that kind had
added a rule: `Admission` had 391 lines, and `SpaceDivision` made ten passes with four factors. Five known issues remained. In one, a
single log on a whole disk reserved 25% for its first snapshot, so it refused appends at 70%, below a six-hour lag of 84%.

## Options

| Option | Result |
| --- | --- |
| A strict quota, which no snapshot exceeds | The simplest. The lag leaves it 6% and the reserve 4%, and a replacement needs two copies, so the largest snapshot would fall from 25% of the budget to 5%. Not built |
| No space beyond `max-bytes` | A small full log on an empty disk would refuse snapshots that 0.2.0 accepts. Not built |
| A guaranteed quota that grows into free space | Chosen. One request to the controller serves fixed and sharing logs |

The default is 4%, because the planner must reach the eviction threshold (90%) before the refusal threshold (95% less the quota). An
unused default quota does not count toward evictions: 86% would leave the six-hour lag under 3% for headers.
Only a log that declares a kind has a default quota. With one for every log, records filled 83.5% of the file system in `FullDiskIT`, which requires 85%.

A stopped evictable consumer could keep a replaced snapshot, and so block the upload that frees a full log. From format 3 on,
`RemoveSnapshot` evicts it. `EvictionsAreJustified` accepts that only during a refusal, and only if the snapshot goes.

## Division

One function, progressive filling by weight, replaces five. The factors 1.2 and 1.7 are gone. They protected a sharing log's unpinned
records from another log's upload, which turned a cut that the owner had allowed into an outage.

## What remains

A first snapshot above the quota is still refused if the log is full and every byte of the disks is pinned or fixed. That is now a
limit with a setting. The hope that a quota would remove the check for replacement room was wrong: it is needed whenever a snapshot may
exceed the quota.
