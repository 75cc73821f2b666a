# Stale requests skipped and deleted records

**How it showed.** Independent model-run tests found three forms.

- A delayed HTTP `DELETE` removed a new log or consumer of the same name, and a checkpoint without `epoch` passed unread records.
- `read`, a rewind and then `consumer checkpoint` undid the rewind, and a trim deleted 1,000 unread records.
- A snapshot from before a restore was accepted after it, which left 100 records in neither the log nor the snapshot.

**Cause.** A stale request had the same bytes as a new one. Earlier fixes guessed from the node's pauses (`LateCommandGuard`), or from
what an identity had read (`OffsetReads`, `RecordRead`). Each left a case open, and the first cost 2 ms per HTTP command.

**Fix.** A read returns a position token, and a request that can skip or delete records returns it. The values travel as one
`Precondition` in the command's envelope, so no command has a field of its own. The guesses are deleted, except the code that applies
stored `RecordRead` entries.

| Option | Why not |
| --- | --- |
| Require the token above every election without an active majority | A power loss of all nodes is such an election, and would invalidate every stored offset for good. Only votes that show rolled-back disks record a restore |
| Require it for every `consumer checkpoint` | Without a rewind, a checkpoint of records that were read skips nothing. After the consumer has reached the end that the log had at the rewind, the same holds again |
| Use `takeoverEndOffset` for that end | Every opening sets it, so an operator could not move a stopped consumer without `--force` |
| Use a digest of the settings as their epoch | A change and its reversal give the first digest, so the delayed change would apply again |
| Accept a trim with `log_id` alone | A delayed trim would cut to a later safe limit, so HTTP also needs `to` |
| Refuse a bare offset in the replica | Kafka fetches, reads from a time and consumers subscribe without a history id too. The replica reports the restore, and the client, which knows where its offset came from, refuses |
| Return the token only in an HTTP header | A history id covers no record of a later leader, so each line has its own token |

These options were rejected by reasoning; none was built.

**Limits.** A client of 0.2.0 still reads from a bare offset above a restore. A log remembers 1,024 unregistered names; the new
registration of an older one does not count as a rewind for a checkpoint without a token.

**Tests.** `PreconditionsTest`, `StaleRequestTest`, `RestoredOffsetTest`, `RetentionCommandsTest`.
