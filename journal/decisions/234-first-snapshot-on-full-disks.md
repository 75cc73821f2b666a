# 234: A first snapshot on full disks stays refused

## Problem

A log has filled its budget, no disk has space that the controller could grant, and its first snapshot exceeds the quota plus 4%. The records
may go only once the snapshot is durable on a majority, so both must be on the disks at once. They do not fit, and no admission rule changes that.

## Options

| Option | Why not |
| --- | --- |
| Delete records while the chunks arrive | A publisher that dies halfway leaves neither the records nor a snapshot |
| Keep the upload in memory, and swap | A power loss between the deletion and the flush loses both |
| Reserve the largest snapshot, 25%, in advance | The earlier rule ([140](140-snapshot-quota.md)). It refuses appends at 70% for every user, below a six-hour lag of 81% |
| Use the 1/32 of the disk that budgets leave | It raises the limit only from 8% to 11%, and takes the room of the metadata log and of every other log's elections |
| Store a part on each replica | One lost disk would then lose the only state below the floor |

The size is unknown until the first upload, so only the operator can reserve it.

## What an operator does

I reproduced it on one node with a budget of 27 MiB: a snapshot of 4.8 MiB was refused, with 2.5 MiB left. The known issue advised to raise
`max-bytes`. That changed nothing, because the disk had nothing to give, so the row was wrong. Setting `archive-uri` worked: within 12 s the
same snapshot was published and appends resumed. `snapshot publish --uri` needs no space at all.
