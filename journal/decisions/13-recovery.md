# Recovery that does not depend on the log's size

**Problem.** A 4 TB log has 16,000 segments and must restart in 5 s. Recovery must return the start of every segment,
work on a full disk, and accept a power loss after any file operation.

| Question | Chosen | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| Where a segment's start is | In its file name, confirmed by its header on first use | Reading 16,000 headers; a manifest, which each roll would have to flush |
| Telling an interrupted deletion from a lost segment | Rename an empty marker file first | A directory flush after each unlink; a marker with content, which needs free space |
| Installing a checkpoint atomically | A new generation directory | Deleting the old files first, which a crash leaves half done |
| A lost index | Starts empty and grows with each read | Rebuilding at once, which rescans the segment after every step of a repair |
| Hard state | Two copies, both written for each change | Alternating slots, where damage to the newer one undoes a vote |
| Witness | Two slots and a selector | Sequence numbers, where a kill between clearing the two slots can leave the older value |

## Measurements

One run each, with a warm page cache and a load average near 60. The times include loading the classes. The segments
held one 1 KB entry each; recovery opens none before the checkpoint, so their size should not matter. A cold cache was
not measured.

| Segments | Opening the replica | Heap in use afterwards |
| --- | --- | --- |
| 1,600 | 0.8 s | 6 MB |
| 16,000 | 1.6 s | 13 MB |

One reader with one 1 MiB read at a time got 367 MB/s from a 900 MB log under the same load. Storage does not read
ahead, so a faster catch-up needs larger or overlapping reads.
