# A partition reads partition 0 before each cut

## Problem

A client registers a consumer on one partition after another. If it stopped halfway, the other partitions could be cut, and repeating the
registration with `--from floor` skipped their records ([review 154](../reviews/154-partitioned-logs.md)). An interrupted unregistration or
update of settings, and a Kafka group that commits to some partitions, had the same defect.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The leader of partition 0 finishes the registration | Narrows the window, and closes none |
| Consumers in the catalog | A node's catalog may be outdated, so a cut would need the metadata log's majority, and every Kafka group would write there |
| Hidden reservations on all partitions, then a commit | Twice the entries. An interrupted first phase leaves reservations, whose removal needs the query below anyway |
| A partition registers the missing consumers itself | It cannot know where `--from end` was, and a Kafka group would silently start at the floor of a cut partition |
| **Partition 0 holds declarations, and a later partition reads them, and the settings, before each cut** | |

A declaration of a consumer that a partition lacks is a limit at its floor. An eviction releases it until the next registration on partition 0.
The Kafka listener declares a group before it registers that on any partition.

## Costs and limits

- One lookup and one query per cut, and one entry if the policy has changed. An idle partition sends nothing.
- No partition is cut while partition 0 has no majority. A full one answers `OVERLOADED` meanwhile.
- A cut takes effect in the order of its query. One that is in flight during a registration completes, but its offset was chosen before
  the query, so it is a cut that could have preceded the registration.
- Rewinds and checkpoints name one partition, and needed no change.
