# Kafka frames behind a waiting fetch halted a node

Found by an independent model-run test of the limits. 40 connections each sent a long fetch and two Produce requests of 30 MiB, and the
node ran out of direct memory.

**Cause.** The transport released a frame's reservation when it delivered the frame, but `KafkaConnection` kept two frames until the
earlier request was answered.

**Fix.** The transport asks the listener before it reserves a large frame (`acceptsFrame`). A frame that would wait beyond 128 KiB stays
in the socket. Smaller waiting frames count toward the node's incoming batches, as does a Produce request during the lookup of its log.
Counting large waiting frames was rejected: a long fetch or a throttled user would then hold memory for which other clients wait.

**Cost.** The node notices a disconnection behind such a frame only when the earlier request ends.

**Test.** `PipelinedFramesTest`.
