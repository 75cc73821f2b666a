# Installing, and the start time of commands

## What following the manual found

The commands of docs/guide/operations.md ran in one mount namespace per node, as the user `tidemark`.

| Finding | Fix |
| --- | --- |
| A read-only installation could never write its class data archive | It goes to the user's cache directory |
| That fix created `.cache` in the service user's home, which was the data directory, and `format` refused it | Only commands that write the archive create it; the home is `/nonexistent` |
| `server --check` passed with missing or mismatched TLS files | It loads them |
| `data-directory=$HOME/data` created a directory named `$HOME` | Refused |
| A space after a continuation backslash was reported as an unknown setting | Trailing spaces are ignored |
| `node list` just after the first start printed an empty table | Not changed; the manual runs `wait-ready` first |

75 generated variants of a configuration and a workload file (encodings, line ends, letter case) showed no misreading. The
variable and the backslash were separate experiments.

## Start time

Wall time and CPU time of `log list`, three runs each, at a load average of 25 to 45.

| Variant | Plaintext | TLS |
| --- | --- | --- |
| Class data archive | 0.61 to 0.68 s, 1.1 s of CPU | 0.96 to 1.08 s, 1.7 s of CPU |
| `-XX:AOTCache` instead | 0.69 to 0.76 s | 1.06 to 1.19 s |
| Archive, only the named command built, no `java.sql` and `java.time` converters, one compiler thread | 0.41 to 0.45 s, 0.6 s of CPU | 0.70 to 0.88 s, 1.0 s of CPU |

The last three changes were measured together, at a load average of 25. Alone, with TLS and from 0.87 to 0.99 s, the converters
gave 0.72 to 0.83 s and the compiler thread 0.78 to 0.84 s. Netty's native TLS and epoll libraries made no difference. With TLS
the target of 0.5 s is missed.

The AOT cache was the expected winner and gained nothing, and writing it took 7 s. The class loading log put 0.3 s into
picocli, which built every subcommand of a group, and 0.35 s into setting up TLS.

[80](80-tls-start-time.md) and [82](../decisions/82-class-archive-and-caveats.md) continue this. The cache gained nothing partly because it cannot hold picocli.
