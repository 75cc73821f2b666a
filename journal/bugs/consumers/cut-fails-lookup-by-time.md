# A cut during a Kafka lookup by time failed it

Found by an independent model-run test of [the exact lookup](../kafka/kafka-lookup-approximate.md), of which it is a regression.

- **Symptom:** error 44, although the answer was far above the floor.
- **Cause:** the scan begins at the floor, and passed on its own `BELOW_FLOOR` when a cut overtook it.
- **Fix:** the lookup starts again, so only the append times decide whether the answer was cut.
- **Test:** only the finder's script on real processes, which needs a log of 1 GB.
