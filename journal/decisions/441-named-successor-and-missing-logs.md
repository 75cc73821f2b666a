# A named successor, and a list of the lost cluster's logs

## `archive retire`

The command inferred the successor from end offsets, UUIDs and hosts. Two fixes of that inference each left a case in which
it [took a drill for the successor](../bugs/archive/retirement-takes-drill-for-successor.md), and one caused a
[false refusal](../bugs/archive/retirement-takes-successor-for-drill.md). A drill of an idle site leaves the same objects as
its real restore, so no inference can work.

`--successor` now names it, and `Succession` only checks that the named instances have the records, directly or through
instances that are retired with their sources. Scripts that retire a lost cluster must add the option.

## `cluster restore`

A log without an archive was absent from the restored site, and nothing said so. Kafka Streams then created its changelog
again, and reported a total of 10,375 for 23,584. The archive knew only the logs that wrote to it.

| Who stores the list of logs | Result |
| --- | --- |
| Each log's leader, with its manifest | An idle log uploads nothing, so a log that is created later stays unknown |
| The controller | Its node may have no archived replica, and so no identified store |
| **Every node, to the stores of its replicas** | Chosen. It costs one object per node and store, rewritten when the set of logs changes |

A restore reads the lists of the hosts that wrote the selected manifests, so a rehearsed copy cannot hide a log. A log that
was created in the last second before the loss, or while the store was unavailable, can be missing from the list.
