# The raise to format 4 changed the suspension of Kafka reads

**Found by** an independent model-run reading of the code. Tests reproduced both cases.

| Effect | Cause | Fix | Test |
| --- | --- | --- | --- |
| A leader whose state came from 0.3.0 ended the suspension on all replicas | `SuspensionRecovery` counted as done although every query had failed | It needs the answers of a majority, which a commit needs anyway | `RestoredSuspensionTest` |
| A consumer that had been resumed was suspended again | The entry carried the suspension without its exceptions | It carries up to 1,024 names | `KafkaReadsTest.keepsResumedConsumerAcrossTheRaiseToFormat4` |

**Still open.** The suspension is lost if only a minority has it, and none of those replicas answers. Waiting for all would stop the writes of every log that was
ever restored while one replica is down. A leader whose state came from 0.3.0 knows no resumed consumers; they need `log resume-kafka`.
