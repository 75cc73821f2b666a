# Package layers and node-wide services

## Problem

Ten of the twelve packages of `server` formed one cycle, and `cli`, `protocol` and `client` had their own. The scripted move
left ten upward references and made many classes public, so nothing enforced the new layers. The first event loop created
five node-wide services, and the other loops borrowed them.

## Decisions

**`NodeServices`** creates the event loop contexts, then the shared services. A context has no reference back to it, which
would have kept the context a service locator. `PeerMonitor` and `RackRelay` receive `PeerLinks` in place of the context.
The monitor still draws its nonce from the first loop's generator, after that loop's client. The fingerprint of seeds 1 to
200 was `a61882ea7e9ee6f9` before and after. `FetchRanges` stays in `server`, because a native request lists the ranges.

**Cycles.** `FrameCodec` moved to `protocol.frame`, and the base classes of the commands to `cli.command`. The cycle of
`client` stays: removing it would move public classes. The rule allows `client.internal` exactly the four that it uses.

**Layers are a total order.** A list is shorter than a table of permitted dependencies, and a new package must take a
position in it. It also permits dependencies that nobody needs, such as `repair` on `read`.

## Checks

Each layer rule failed for a planted upward field and for a planted unlisted package. The cycle rules failed for planted
cycles in seven modules. With cycles in `cli`, `client` and `kafka` at once, the report omitted the one in `cli`, for a
reason that was not found; alone, it was reported. ArchUnit reads bytecode, so it misses a use of an inlined constant.
