# Three takeovers of a consumer fenced nobody

**Found by** an independent model-run test of the clients.

**How it showed.** After `unregister` and `register`, a replaced HTTP reader without an epoch passed 500 unread records. `consumer checkpoint`
did not fence an HTTP reader with an epoch, though its decision said so, nor an instance that had opened the consumer under 0.1.0.

**Cause.** A registration and an operator's checkpoint were not recorded as takeovers, and a missing holder was read as no holder.

**Fix.** A log remembers its last 1,024 unregistered names; registering one of them, or an evicted consumer, is a takeover. An operator's
checkpoint changes the read epoch. Raising the format marks each holder as unknown, so the first move by anyone but the open instance
fences it. A read that failed to record its progress now tries again with its next batch.

**Cost.** An HTTP consumer from before the upgrade leaves one needless decision.

**Not fixable.** Without an epoch, a checkpoint is an identity, a name and an offset. Once a successor of that identity has read as far, both
readers send the same bytes to the same state, so refusing one refuses both, and with them every reader of 0.1.0 after a rewind. The first
checkpoint of a name that the log has never seen is also what an operator or a new reader with `from` sends. A read with `from` counts
[only after a refusal](power-loss-fences-http-readers.md), since any unrelated read would otherwise excuse a replaced reader.

**Test.** `OwnershipTest`.
