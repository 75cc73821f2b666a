# 246: The restored offset

## Problem

A read without a position token is refused above the restored offset, which was the end of the first leader's log. A copy can end with uncommitted records. [Review 240](../reviews/240-soak-and-promise-check.md#open)
saw the original cluster replace 477 of them and the restored cluster commit them, so a reader of the original could continue among them unnoticed.

## Options

The first two were rejected by reading the code, and not built.

| Option | Result |
| --- | --- |
| The leader's commit point, as the review suggested | Safe, but the commit point is in the markers, which a restored disk does not match. The disk knows only its last state checkpoint. Even an idle copy would refuse the offsets of its last segment |
| The commit point in the markers | It belongs to the discarded history. After a change of term it says nothing about the copy's last entries |
| **The records of every voter that could have been elected** | Chosen. It is the end of the log for an idle copy, and excludes only records that some election from these disks could have replaced |

The original cluster continued from the same disks, so its next leader was a voter that no majority surpassed. `Vote` now carries the end of the voter's log, and the leader takes the lowest end among those voters,
or its own commit point if that is higher. It writes the result into its first entry, only if the votes show a restore. A restart or a power loss thus still refuses nobody.

## Limits

- If a voter is empty, has not voted yet or runs 0.2.0, or an electable one has entries that the leader lacks, only the commit point counts. That can refuse valid offsets of the last segment, which then need a token or `--force`.
- The argument needs copies of one moment, as the manual demands. A first leader that replicates uncommitted records and then fails changes nothing, since [votes also carry the restored ends](../bugs/restores/unverifiable-tokens.md).
- A consumer's own record of a possible restore keeps the end of the log, since it is state of format 2.

## Tests

`RestoredOffsetTest` has the uncommitted copy, the idle copy and the power loss, and `VoteTallyTest` the rule.
