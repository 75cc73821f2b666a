# The fault tests' recorder reported a false violation of real-time order

Found in two runs of `KafkaFaultsSuite` on an overloaded machine.

**Cause.** The recorder took the time of a reader's opening first, and then its end offset, which grows as records arrive. A pause between
the two recorded an end that did not exist yet at that time.

**Fix.** The offset is read before the time. The checker is unchanged.

**Test.** None of its own; the race needs a pause between two statements.
