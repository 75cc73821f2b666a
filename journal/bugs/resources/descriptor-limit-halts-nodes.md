# Idle connections halted nodes

- **Found by:** a model-run test of resource limits
- **How it showed:** With 4,096 descriptors, 4,200 idle connections made opening a segment fail.
- **Cause:** `max-connections` ignored the limit of open files.
- **Fix:** Clients get half of that limit, and connections that are not yet admitted an eighth.
- **Cost:** A node with a low limit accepts fewer clients; the refusal names `ulimit -n`.
- **Test:** `ConnectionLimiterTest`
