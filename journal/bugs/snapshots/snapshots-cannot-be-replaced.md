# Accepted snapshots could not be replaced

**Found by** an independent model-run test of retention.

**How it showed.** Three snapshots of 14% blocked each other. So did six copies at one offset, a 129th kind, and a budget that had shrunk. Appends then stopped for good.

**Cause.** The limits counted the snapshot that an upload replaces, and knew nothing of what the floor waits for.

**Fix.** A replacement of equal size and a declared kind always pass the limits, and a checkpoint keeps at most two copies. An independent model-run test then filled the last 4% with the replaced snapshots of ten small kinds, so a log that refuses appends drops older snapshots. The first stored snapshot of a log at 95% must still fit into 4%: keeping a quarter of every budget free for it would break the promise that appends continue to 95%.

**Test.** `FullLogTest`, with a seeded property.
