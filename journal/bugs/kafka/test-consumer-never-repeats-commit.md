# The fault test's Kafka consumer never repeated a commit

**Symptom.** On an overloaded machine, `KafkaFaultsSuite` reported that an intact majority had committed nothing for 20 s.

**Cause.** The test, not the log. Its 4 MiB log had filled while the consumers were still starting, and rightly refused appends. The kafkajs worker's commit of the last offset then failed in an election.
It read the log again, but committed only offsets above its last attempt, and a full log has none. So it held the floor for good.

**Fix.** The worker repeats a commit that was not acknowledged. No limit, timing, seed or assertion changed.
