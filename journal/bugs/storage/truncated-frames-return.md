# A node served uncommitted records in place of acknowledged ones

**Found by** an independent model-run test of the core.

**How it showed.** A leader crashed with three uncommitted records, and its directory was backed up. It rejoined, replaced them and sealed the segment. The backup was
later copied over the directory without emptying it; one reverted block of 4 KiB did the same. The node became active and served the three old records. It repaired the
entry after them without end, and as a leader it passed them to a new replica.

**Cause.** A frame counted as valid if it had the segment's salt and followed the frame before it. Truncated frames do both. Recovery verifies the chain only after the
newest checkpoint, and the repair began at the first unreadable entry, which is after the truncated ones.

**Fix.** A frame of a sealed segment is served only if a committed entry at or after it has its term, or a chain of frames leads to such a one. The next segment's start,
the points of the stored index and repaired entries are known to be committed (`CommittedTerms`). The first frame without that proof is reported as damaged, so the repair
begins early enough. Recovery deletes a truncated segment file that has returned, because its name would otherwise count as a committed position.

**Gap in the first fix.** It checked only the segment files before the newest checkpoint. A second independent test restored one that started within the last segment.
The node applied its entries and then halted at every start. Recovery now also deletes a segment that starts within the verified entries.

**Rejected.** A new salt after each truncation does not help, since the backup brings its header. Emptying a replica whose hard state is older than its log would
destroy a cluster whose nodes were all restored in this way. Keeping the proofs only in the index would repeat one repair for ever after that index was lost.

**Cost.** The first read of a term's last entries reads up to 128 KiB more, or up to the term's end if the index is lost. Damage in that range also hides the entries
before it until the repair. A lost write in the last segment is still found only at the next start.

**Test.** `TruncatedFramesTest`.
