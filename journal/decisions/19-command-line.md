# Command line, configuration and local cluster

All figures come from one shared 32-core virtual machine. The load average is given with each, because it was never low.

## Start-up time

Scripts run many short commands, so start-up matters more than anything but `append` and `read`. `log list --json`, five runs each at load average 38:

| Variant | Median |
| --- | --- |
| Chosen: class data archive, no Logback | 0.69 s |
| With Logback initialized | 0.84 s |
| Without the archive | 1.07 s |

We assumed that `-XX:+AutoCreateSharedArchive` rewrites an archive after the jar changes. A class loading log showed that the JVM had ignored a stale archive for
25 minutes: 1,296 of 2,928 classes were shared, and the command took 0.59 s instead of 0.39 s (load 7 to 9). The launcher now deletes an archive that is older
than the jar, and lets only commands that connect to a cluster write one.

An AOT cache (`-XX:AOTCacheOutput`) gave 0.40 s against 0.39 s and took 3 s to create, so it was dropped. Registering only the named subcommand with picocli and
writing JSON without data binding were chosen up front and not measured separately.

## Append and read

One thread submits lines and another prints offsets, flushing whenever the next offset is not ready. A single thread would hold back offsets and failures while
it blocks on idle input.

| Lines | `append` | `read` | `read --json` | Load |
| --- | --- | --- | --- | --- |
| 2,000,000 of 100 B | 2.6 s | 1.8 s | 2.4 s | 38 |
| 500,000 of 1,000 B | 2.9 s | 3.0 s | 2.8 s | 37 to 46 |
| 1,000,000 of 1,000 B | 6.5 s | 4.1 s | | 90 |

The goal was 200,000 lines/s. Short lines exceed it about four times; appending 1,000-byte lines missed it under this load, with five replicas writing to one disk. The
CPU profiles of both commands were flat: the largest frame of ours was the search for line feeds, at 7.6% of `append`. `-Xmn32m` left the times within noise, and cut
the resident size from 740 MB to 220 MB for `append` and from 660 MB to 130 MB for `read`.

## Bytes that are not text

A JSON string cannot hold arbitrary bytes. Replacing invalid sequences alters the record silently. Putting Base64 in `value` with an `encoding` field does the
same to a script that ignores the field. Failing makes one record block a whole export. We print `value: null` and add `value_base64`.

## Replay

Named sessions could have numbered lines automatically, but then a second `append --session S` with different input would be skipped as a duplicate. Numbering is
therefore explicit (`--first-number`), and each skipped line is reported.

## Local cluster

- A node is identified by its pid and its command line. The pid alone accepts recycled pids and zombies. The start time would also work, but the JDK derives it
  from the boot time, which moves when the clock is set.
- Ports are checked before anything is written. Otherwise a failed first start would leave a cluster fixed to the occupied port, and another cluster's node on
  that port would answer the readiness probe.
- Each node first took the whole file system as its capacity, so five could overfill it. They now divide 80% of the free space.

## Listening beyond loopback

There is no TLS yet, so whoever reaches a node's port can delete logs. A warning would be a note and not a safe default, so a non-loopback listen address is
refused without `insecure`. Host names other than `localhost` are not resolved for this check, since the answer could change before the socket is bound.

## Configuration file

Of 26 automatically generated variants of a node file (line endings, byte order mark, spaces, case and others), 12 gave the same settings and 11 were rejected with a
message that names the key. Two changed the cluster id, which is case-sensitive, and one omitted an optional key. None was misread.
