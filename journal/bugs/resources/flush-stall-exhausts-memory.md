# A stalled disk exhausted direct memory

- **Found by:** a model-run test of disk faults
- **How it showed:** With 20 busy logs, a node whose flushes stalled ran out of direct memory.
- **Cause:** `max-unflushed-bytes` and `tail-cache-bytes` are per log.
- **Fix:** `ReplicationMemory` counts all replicas. At the limit caches shrink, a leader waits for its flush, and a
  follower drops records, which are sent again. `NodeResources` also bounds the unanswered batches of all logs.
- **Cost:** A follower that dropped records resumes up to one heartbeat later.
- **Test:** `NodeMemoryTest`
