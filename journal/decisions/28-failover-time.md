# Where the time of a failover goes

At 30,000 appends/s, killing the leader stopped acknowledgements for 126 and 166 ms, and the slowest append took 204 and
243 ms. The logs showed that the election was the smallest part: 25 to 60 ms from the closed connection to the last
follower. Before it, the kernel frees the dead process's memory and only then closes its sockets. After it, clients
waited 10 to 25 ms between probes, and the new leader loaded 75 classes and ran the append path in the interpreter.

A replica now holds a probe until it knows a newer leader, so clients neither poll nor learn late. We did not measure
that change alone.

A planned transfer has no detection time, yet its slowest append took 130 to 260 ms at 150,000/s on a busy host. The
first transfer of a run is the slowest, since clients then open their other connections. The rest is the new leader's
cold code under 30,000 requests a second. Loading classes in advance would save only a part. An ahead-of-time cache with
method profiles might remove it, but needs a training run for each JDK build; we did not try it.

[Entry 29](29-warm-up-and-standby-connections.md) has the timeline of a transfer, and the remedies.
