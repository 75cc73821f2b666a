# Are the changed tests as strict as before?

A review, by a model that wrote none of them, of the commits that changed an expectation, an invariant or a fault generator
in `simulation/` and `fault-tests/`.

## Weaker, and tightened since

| Commit | What was lost | Now |
| --- | --- | --- |
| `e65504e` | `CommitIsDurable` accepts an entry's bytes anywhere in the write-ahead log, also where replay never arrives. It could not see the bugs of [90](90-second-check.md) | `RecoveryKeepsDurable` compares each restart on an undamaged disk with the durable point before it. With replay disabled, it fails 8 of the seeds 1 to 30 |
| `e65504e` | Three crash properties split their tries between two flush modes, so each mode got 50 to 80% of the earlier number | Twice the original number of tries |
| `de2913b` | During a joint membership, `CommitIsDurable` asked only the new voters | Both sets, until the leader has appended the final entry |
| `7952270` | A corrupted disk was excused at every later restart of any log | Narrowed by `f438e7d`. Damage in the write-ahead log still excuses every later recovery of that node |
| `245581c` | A torn truncation could leave any number of entries | Narrowed to one segment by `17bf5fa` |

## Weaker, with a reason

| Commit | Exemption | Reason |
| --- | --- | --- |
| `2561284` | The snapshot in a refused command's `BELOW_FLOOR` need not have been seen | One task can publish and replace it. Reads are still checked |
| `aac3dcc` | Required snapshot kinds are not judged in a task that changes the policy | The checker sees only the states between tasks |
| `7888ad4` | An unknown outcome that quotes a refusal for space counts as that refusal | The client is right to report it so |
| `ddf83a2` | Fewer emptied disks while a log is being deleted | They were outside the fault model |
| `de2913b`, `6af4417` | Progress with a bare majority is not checked in runs with moves, so it runs in about half as many seeds | The healed majority is not known in advance. `run-faults local --nodes` requires commits during minority faults and moves |
| `6c58cbf` | One faulty disk instead of two while a log has four voters; the guarantee now says so | Two of four leave no intact majority. The generator also lowers its limit for the other logs meanwhile |
| `ee8eaaf` | A Kafka tool's three lines may have other lines between them | Its error stream is interleaved; it prints at most three records |
| `0c286b9` | kcat's records are compared without their timestamp | kcat neither takes nor prints one |

## As strict or stricter

`fe77957`, `fcd9228`, `4c68485`, `52631b4`, `cfffa7a`, `41041d9`, `9b2f355`, `f84aef1`, `1b88c26`, `9d0039e`, `73a5d56`,
`5d92f3a`, `1826b16`, `d9728d6`, `28a19b5`, `fc4cee0`, `2107640`, `587b991`,
`6afa073`, `20c97cc` and `ad9a024`. `e130b2a` changes no expectation, but
`RetentionIT` and `OutageTest` now run only with `-Plong`.
