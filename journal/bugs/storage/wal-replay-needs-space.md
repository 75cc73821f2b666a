# Replay of the write-ahead log needed free space

Found by an independent model-run test of storage. After a crash on a disk that other files had filled, the replica served nothing.

**Cause.** Entries were acknowledged from the write-ahead log before their segment had space for them.

**Fix.** A flush is shared only within space that the segment has durably allocated, up to 1 MiB ahead. Write-backs renew it, and
recovery truncates the segment only after the replay. Serving the entries from memory was rejected: the next election would have to
write them anyway.

**Cost.** A log's first shared flush in a segment follows one flush of its own. Entries that the release logged have no reservation.

**Test.** `FullStorageTest.replaysWriteAheadLog`.
