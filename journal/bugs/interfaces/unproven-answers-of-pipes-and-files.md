# Pipes, files and lookups were trusted without proof

Found by independent model-run tests and by reading. In each case the code took the absence of an error for a confirmation.

## `read --commit` into a pipe

`read --commit | cat | head -n 1` checkpointed records that only `cat` had read. No system call shows the later processes of a pipeline, so a pipe
is now refused before the consumer is fenced, and `--exec` makes the pipeline a child whose exit status counts.

| Choice | Rejected |
| --- | --- |
| One run for the whole read, unless it follows | One per batch: `--exec 'cat >file'` would keep only the last batch |
| An outer shell looks for unread input | EPIPE alone: input that fits into the pipe's buffer raises it only by a race |
| Bash with `pipefail` | `sh`: a pipeline succeeds if its last process does |

A command that reads its input, drops it and exits with 0 is still believed. `--commit=on-write` keeps the earlier wait for the next process.

## Snapshot files

The scan of `/proc/*/fd` missed mappings and other users. A read lease sees both, with four catches. Only the owner or root gets one, so
another user's file needs its checksum. A writer that arrives during the lease raises SIGIO, which ends a JVM, so the signal is set to SIGURG.
NFS and SMB refuse leases without any writer. And the client runs on Java 17, which has no native calls, so the scan stays and also reads `/proc/*/maps`.
NFS, SMB and overlayfs were not tested.

`Files.copy` ignores a failed `fchown`. A fetch now compares owner, group and mode, and refuses. Keeping only the group could lock out the owner,
and writing in place is not atomic. The first version's errors named no file on the command line, which printed only their cause.

## Texts of errno

The JDK takes them from `strerror_r`, which translates. A channel reports EAGAIN as a count of 0, and `poll` shows a closed reader.

## Lookups

A node reused a barrier for 1 s, and so confirmed a deleted log just after it was cut off. A lookup now waits for a barrier that starts after it.
A node runs one at a time for its known logs, which bounds the controller's load; that load was not measured at scale.
Marking the reused answer as unconfirmed would have made most clients ask 12 nodes.

## Storage and certificates

- Without `fallocate`, a segment counted as reserved, so replay on a full disk failed (`FullStorageTest`). Such a file system now gets no shared flushes.
  Writing zeros instead reserves nothing under copy-on-write.
- `statvfs` omits a user's quota, so a replica at its quota freed no space at its start. After the first EDQUOT, a trial allocation decides.
  The test kernel had no quota format, so only the simulated disk shows this. The capacity still ignores the quota, since `quotactl` could not be tested.
- The check of a node's certificate refused `log*.example.test`. It now follows the JDK's `HostnameChecker`.
